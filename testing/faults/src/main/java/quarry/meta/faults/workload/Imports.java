package quarry.meta.faults.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.OutcomeUnknownException;
import quarry.meta.client.PutOp;
import quarry.meta.client.Session;
import quarry.meta.client.UnavailableException;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.Import.Row;
import quarry.meta.faults.history.History;

/**
 * Imports files of new, newer and older rows into a bucket of its own, while puts and deletes race
 * them. Each import may be killed, and is run again until it is done. From the second file on the
 * bucket is in a migration, if the format level allows that.
 */
final class Imports implements Chore {
  private static final int KEYS = 3000;

  /** An import does not wait for the witness, so this is a small part of what a log retains. */
  private static final int ROWS = 1000;

  private static final int RACING_PUTS = 10;
  private static final int RACING_DELETES = 10;

  /** Its keys are only deleted by the racing writes, and others are only put. */
  private static final String DELETED_FOLDER = "d0/";

  private static final Duration PUT_TIMEOUT = Duration.ofSeconds(8);
  private static final long ROWS_MS = Instant.parse("2010-01-01T00:00:00Z").toEpochMilli();
  private static final long PUTS_MS = Instant.parse("2024-01-01T00:00:00Z").toEpochMilli();

  /** Times within one minute may leave a row unsettled. */
  private static final long TICK_MS = 120_000;

  /** No two of so many files in a row give a key the same time. */
  private static final int FILES = 1000;

  private static final Set<Integer> RESUMABLE =
      Set.of(Output.UNAVAILABLE, Output.OUTCOME_UNKNOWN, Output.PARTLY_DONE);

  private final Desk desk;
  private final Session session;
  private final Witness witness;
  private final Interrupter imports;
  private final String bucket;
  private final Path file;

  /** Of the import that is under way, with the racing writes that have been acknowledged. */
  private final List<Row> given = new ArrayList<>();

  /** Racing writes that have yet to be. Each is repeated until it is, and no import can undo it. */
  private final List<Row> racing = new ArrayList<>();

  private final DueReports reports = new DueReports();
  private @Nullable Instant migratingSince;
  private int files;
  private long startUs;

  Imports(Desk desk, Session session, Witness witness) throws IOException {
    this.desk = desk;
    this.session = session.withTimeout(PUT_TIMEOUT);
    this.witness = witness;
    imports = new Interrupter(desk.random());
    bucket = desk.buckets().getFirst() + "-imports";
    file = desk.clear("imports").resolve("rows.jsonl");
  }

  @Override
  public void turn(boolean isLast) throws IOException, InterruptedException {
    if (!isLast && !witness.await(desk.recorder().highestIndex())) {
      return;
    }
    if (given.isEmpty() && files > 0 && migratingSince == null && !beginsMigration()) {
      return;
    }
    List<String> command =
        new ArrayList<>(
            List.of("import", file.toString(), "--state-dir=" + file.getParent(), desk.seeds()));
    if (migratingSince != null) {
      command.add("--as-of=" + migratingSince);
    }
    if (given.isEmpty()) {
      writeFile();
      if (desk.random().nextBoolean()) {
        Output killed = imports.runAndKill(command);
        desk.require(killed.code() == Output.KILLED || isAllowed(killed, isLast), "import", killed);
      }
    }
    Output output = runAmongWrites(command);
    desk.require(isAllowed(output, isLast), "import", output);
    if (reports.areIn(output)) {
      readBack(isLast);
    }
  }

  /** No file is imported until this is known, since the import needs the migration's time. */
  private boolean beginsMigration() {
    try {
      migratingSince = session.migrations().begin(bucket);
      return true;
    } catch (UnavailableException | OutcomeUnknownException _) {
      return false;
    }
  }

  private boolean isAllowed(Output output, boolean isLast) {
    return reports.areIn(output) || (!isLast && RESUMABLE.contains(output.code()));
  }

  private void writeFile() throws IOException {
    startUs = desk.recorder().nowUs();
    RandomGenerator random = desk.random();
    List<Integer> numbers = new ArrayList<>(IntStream.range(0, KEYS).boxed().toList());
    Collections.shuffle(numbers, random);
    for (int number : numbers.subList(0, ROWS)) {
      long ticks = (long) (files + random.nextInt(8)) * FILES + files % FILES;
      String key = "d" + number % 7 + "/" + number;
      Row row = new Row(key, "i" + files, random.nextInt(1 << 20), ROWS_MS + ticks * TICK_MS);
      given.add(row);
    }
    // The first import makes the bucket.
    given.stream()
        .filter(row -> !row.key().startsWith(DELETED_FOLDER))
        .limit(files++ == 0 ? 0 : RACING_PUTS)
        .forEach(row -> racing.add(new Row(row.key(), "put", 1, PUTS_MS)));
    given.stream()
        .filter(row -> row.key().startsWith(DELETED_FOLDER))
        .limit(migratingSince == null ? 0 : RACING_DELETES)
        .forEach(row -> racing.add(Row.deletionOf(row.key())));
    Collections.shuffle(racing, random);
    reports.expect(given, racing, migratingSince != null);
    Files.write(
        file,
        given.stream()
            .map(row -> History.JSON.<ObjectNode>valueToTree(row).put("bucket", bucket).toString())
            .toList());
  }

  private Output runAmongWrites(List<String> command) throws InterruptedException {
    Crew racer = new Crew();
    racer.start(this::writeNext, imports.usual().dividedBy(RACING_PUTS + RACING_DELETES));
    try {
      return imports.run(command);
    } finally {
      racer.stop();
    }
  }

  private void writeNext() {
    try {
      if (!racing.isEmpty()) {
        write();
      }
    } catch (UnavailableException | OutcomeUnknownException _) {
      // It stays the next.
    }
  }

  private void write() {
    Row row = racing.getLast();
    if (row.deletes()) {
      session.delete(bucket, row.key());
    } else {
      Instant time = Instant.ofEpochMilli(row.modifiedMs());
      session.put(bucket, PutOp.of(row.key(), row.size(), row.etag()).modified(time));
    }
    given.add(racing.removeLast());
  }

  private void readBack(boolean isLast) {
    List<Row> found = new ArrayList<>();
    try {
      while (!racing.isEmpty()) {
        write();
      }
      for (ObjectInfo object : session.listAll(ListQuery.of(bucket)).objects().toList()) {
        long timeMs = object.modified().toEpochMilli();
        found.add(new Row(object.key(), object.etag(), object.size(), timeMs));
      }
    } catch (UnavailableException | OutcomeUnknownException e) {
      // The next turn imports the same file once more, which must change nothing.
      desk.recorder().record(new Event.Audit("reading an import", isLast ? e.toString() : ""));
      return;
    }
    Call call = desk.answered("import", startUs, session.index());
    desk.recorder().record(new Event.Import(call, List.copyOf(given), found));
    given.clear();
  }
}
