package quarry.meta.ledgerview.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.Snapshot;
import quarry.meta.ledgerview.audit.ExportFormat;
import quarry.meta.ledgerview.audit.Verifier;
import quarry.meta.ledgerview.mirror.Row;
import quarry.meta.ledgerview.mirror.SourceReader;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;

/** Checks the database against the cluster, and prints each row that differs. */
@Command(
    name = "verify",
    description = {
      "Recompute the views from a snapshot and compare them at exactly its index.",
      "Safe while traffic runs. Exits with 0 only if every row was compared and none differs."
    },
    mixinStandardHelpOptions = true)
final class VerifyCommand implements Callable<Integer>, Verifier.Observer {
  private static final long PROGRESS_OBJECTS = 2_000_000;

  @Mixin private DatabaseOption database;
  @Mixin private SourceOptions cluster;
  @Mixin private ViewOptions viewOptions;
  @Mixin private Output output;

  @Option(
      names = "--scratch",
      paramLabel = "FOLDER",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Needs about twice the size of the views. Default: ${DEFAULT-VALUE}.")
  private Path scratch;

  private long reportedObjects;

  record WrongRow(
      String view,
      Map<String, Object> key,
      @Nullable Map<String, Object> stored,
      @Nullable Map<String, Object> expected) {}

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    try (ClientSource source = cluster.connect();
        DatabaseSnapshot snapshot = database.snapshot();
        Snapshot pin = source.client().snapshot()) {
      List<View> views = viewOptions.stored(snapshot);
      Verifier.PinnedScan scan =
          new Verifier.PinnedScan(
              pin.index(),
              pin.estimatedObjects(),
              from -> pin.scanPage(new Snapshot.Range(from, ByteString.EMPTY), false));
      Verifier.Report report =
          new Verifier(views, new SourceReader(source), this).verify(snapshot, scan, scratch);
      String verdict =
          report.differences() == 0
              ? "No row differs"
              : "Rows that differ: %,d. `ledgerview rebuild VIEW` repairs a view"
                  .formatted(report.differences());
      output.print(
          report,
          "Compared %s rows with %,d objects at index %d. %s."
              .formatted(report.rows(), report.objects(), report.index(), verdict));
      return report.differences() == 0 ? 0 : 1;
    }
  }

  @Override
  public void differs(Verifier.Difference difference) {
    Table table = difference.table();
    Row either = difference.stored() != null ? difference.stored() : difference.expected();
    WrongRow row =
        new WrongRow(
            table.name(),
            ExportFormat.named(table.key(), Objects.requireNonNull(either).key()),
            values(table, difference.stored()),
            values(table, difference.expected()));
    output.print(
        row,
        "%s %s: stored %s, expected %s"
            .formatted(row.view(), text(row.key()), text(row.stored()), text(row.expected())));
  }

  @Override
  public void scanned(long objects, long expectedObjects) {
    if (objects >= reportedObjects + PROGRESS_OBJECTS) {
      reportedObjects = objects;
      output.progress("Scanned %,d of about %,d objects".formatted(objects, expectedObjects));
    }
  }

  private static @Nullable Map<String, Object> values(Table table, @Nullable Row row) {
    return row == null ? null : ExportFormat.named(table.values(), row.values());
  }

  private static String text(@Nullable Map<String, Object> cells) {
    return cells == null ? "no row" : Output.asJson(cells);
  }
}
