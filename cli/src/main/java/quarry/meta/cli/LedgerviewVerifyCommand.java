package quarry.meta.cli;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.Snapshot;
import quarry.meta.ledgerview.audit.Verifier;
import quarry.meta.ledgerview.audit.ViewExportFormat;
import quarry.meta.ledgerview.host.ClientSource;
import quarry.meta.ledgerview.mirror.SourceReader;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;
import quarry.meta.protocol.Texts;

/** Checks the database against the cluster, and prints each row that differs. */
@Command(
    name = "verify",
    description = {
      "Recompute the views from a snapshot and compare them at exactly its index.",
      "Safe while traffic runs. Exits with 0 only if every row was compared and none differs."
    })
final class LedgerviewVerifyCommand extends LedgerviewSubcommand {

  @Mixin private ViewOptions viewOptions;

  @Option(
      names = "--scratch",
      paramLabel = "FOLDER",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Needs about twice the size of the views. Default: ${DEFAULT-VALUE}.")
  private Path scratch;

  record WrongRow(
      String view,
      Map<String, Object> key,
      @Nullable Map<String, Object> stored,
      @Nullable Map<String, Object> expected) {}

  @Override
  int run() throws IOException, InterruptedException, ExecutionException {
    try (ClientSource source = connect();
        DatabaseSnapshot snapshot = readDatabase();
        Snapshot pin = source.client().snapshot();
        ProgressBar bar = new ProgressBar(output.err())) {
      List<View> views = viewOptions.toVerify(snapshot);
      Verifier.PinnedScan scan =
          new Verifier.PinnedScan(
              pin.index(), from -> pin.scanPage(new Snapshot.Range(from, ByteString.EMPTY), false));
      LongConsumer progress =
          objects -> bar.onProgress(objects / (pin.estimatedObjects() + 1.0), objects);
      Verifier.Report report =
          new Verifier(views, new SourceReader(source), this::printDifference, progress)
              .verify(snapshot, scan, scratch);
      String verdict =
          report.passed()
              ? "No row differs"
              : "Rows that differ: %,d. %s`ledgerview rebuild VIEW` repairs a view"
                  .formatted(
                      report.differences(),
                      report.damage().stream().map(what -> what + ". ").collect(joining()));
      print(
          report,
          "Compared %s rows with %,d objects at index %d. %s."
              .formatted(report.rows(), report.objects(), report.index(), verdict));
      return report.passed() ? ExitCode.OK : ExitCode.FAILED;
    }
  }

  private void printDifference(Verifier.Difference difference) {
    Table table = difference.table();
    ViewRow either = difference.stored() != null ? difference.stored() : difference.expected();
    WrongRow row =
        new WrongRow(
            table.name(),
            ViewExportFormat.named(table.key(), Objects.requireNonNull(either).key()),
            values(table, difference.stored()),
            values(table, difference.expected()));
    print(
        row,
        "%s %s: stored %s, expected %s"
            .formatted(row.view(), text(row.key()), text(row.stored()), text(row.expected())));
  }

  private static @Nullable Map<String, Object> values(Table table, @Nullable ViewRow row) {
    return row == null ? null : ViewExportFormat.named(table.values(), row.values());
  }

  private static String text(@Nullable Map<String, Object> cells) {
    return cells == null ? "no row" : Texts.escape(cells.toString());
  }
}
