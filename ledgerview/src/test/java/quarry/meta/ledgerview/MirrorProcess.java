package quarry.meta.ledgerview;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.OutsideClock;
import quarry.meta.follow.Source;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.billing.LogArchive;
import quarry.meta.ledgerview.billing.MeterEvents;
import quarry.meta.ledgerview.billing.MeterMirror;
import quarry.meta.ledgerview.billing.MeterOptions;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.mirror.Pacing;
import quarry.meta.ledgerview.mirror.ViewMirror;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.Dialects;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.view.View;

/** One run of the mirror, stepped by the test, with a hook at every step of every transaction. */
final class MirrorProcess implements MeterEvents, AutoCloseable {
  /** Batches of a few rows, so that every scan and backlog takes several transactions. */
  static final Pacing SMALL_BATCHES = new Pacing(20, 100, 4);

  static final Path SCRATCH = Path.of(System.getProperty("java.io.tmpdir"));

  /** May throw to make the step fail. */
  @FunctionalInterface
  interface Hook {
    /** The step is connectWriter, executeUpdate, executeBatch, commit, or committed. */
    void at(String step, Object target) throws SQLException;
  }

  final List<ViewMirror> mirrors = new ArrayList<>();
  final List<RuntimeException> failures = new ArrayList<>();
  Hook hook = (_, _) -> {};
  Hook queryHook = (_, _) -> {};
  final List<String> refusals = new ArrayList<>();
  Duration clockError = Duration.ZERO;
  int fenced;
  int builds;

  final List<String> warnings = new ArrayList<>();

  final Database database;
  private final Source source;
  private @Nullable MeterMirror meter;

  MirrorProcess(String url, Source source, List<View> views) {
    this.source = source;
    database = new Database(hooked(Dialect.class, Dialects.of(url)));
    for (View view : views) {
      mirrors.add(
          new ViewMirror(
              view,
              new SourceReader(source),
              database.store(view.table()),
              SMALL_BATCHES,
              SCRATCH,
              () -> Instant.now().plus(clockError),
              this));
    }
  }

  /** Has it keep {@code usage_periods} too. */
  MirrorProcess withMeter(@Nullable PeriodLength length, @Nullable LogArchive archive) {
    return withMeter(length, archive, new AgreeingClock());
  }

  MirrorProcess withMeter(
      @Nullable PeriodLength length, @Nullable LogArchive archive, OutsideClock clock) {
    meter =
        new MeterMirror(
            new SourceReader(source),
            database.periods(),
            new MeterOptions(length, archive, SMALL_BATCHES),
            InstantSource.system(),
            clock,
            this);
    return this;
  }

  /** The meter gets several turns, since it writes only a few rows in each. */
  void poll(long nowMs) {
    mirrors.forEach(mirror -> mirror.poll(nowMs));
    for (int turn = 0; meter != null && turn < 3; turn++) {
      meter.poll(nowMs);
    }
  }

  @Override
  public void warned(String message) {
    warnings.add(message);
  }

  @Override
  public void failed(RuntimeException problem) {
    if (!(problem instanceof QuarryException)) {
      failures.add(problem);
    }
  }

  @Override
  public void leftAlone(String reason) {
    refusals.add(reason);
  }

  @Override
  public void fenced() {
    fenced++;
  }

  @Override
  public void buildStarted(String reason) {
    builds++;
  }

  /** Drops the connections without a commit, as the death of a process does. */
  @Override
  public void close() {
    database.close();
  }

  private <T> T hooked(Class<T> type, T real) {
    List<String> steps = List.of("connectWriter", "executeUpdate", "executeBatch", "commit");
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (steps.contains(method.getName())) {
                hook.at(method.getName(), real);
              } else if (method.getName().equals("executeQuery")) {
                queryHook.at(method.getName(), real);
              }
              Object result;
              try {
                result = method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
              if (method.getName().equals("commit")) {
                hook.at("committed", real);
              }
              return switch (result) {
                case Dialect inventory -> hooked(Dialect.class, inventory);
                case DatabaseLink link -> hooked(DatabaseLink.class, link);
                case Connection connection when !method.getName().equals("unwrap") ->
                    hooked(Connection.class, connection);
                case PreparedStatement statement -> hooked(PreparedStatement.class, statement);
                case null, default -> result;
              };
            }));
  }
}
