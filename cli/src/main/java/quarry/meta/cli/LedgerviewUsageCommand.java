package quarry.meta.cli;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quarry.meta.ledgerview.audit.Cut;
import quarry.meta.ledgerview.host.ClientSource;
import quarry.meta.ledgerview.mirror.Row;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.mirror.SourceReader;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.View;

/** Prints {@code bucket_usage} with its index. */
@Command(
    name = "usage",
    description = "Print objects and bytes by bucket and storage class, with their index.")
final class LedgerviewUsageCommand extends LedgerviewSubcommand {
  private static final View VIEW = new BucketUsage();

  @Option(
      names = "--fresh",
      description = "Reflect every write acknowledged before now, or refuse. Needs the cluster.")
  private boolean fresh;

  @Option(names = "--bucket", description = "Only this bucket.")
  private @Nullable String bucket;

  record Usage(long index, BigInteger objects, BigInteger bytes, List<Line> buckets) {}

  record Line(String bucket, String storageClass, BigInteger objects, BigInteger bytes) {}

  @Override
  public Integer call() throws IOException {
    if (!fresh) {
      try (DatabaseSnapshot snapshot = readDatabase()) {
        printUsage(snapshot.published(VIEW.table().name()).index(), snapshot.rows(VIEW.table()));
      }
      return ExitCode.OK;
    }
    try (ClientSource source = connect();
        DatabaseSnapshot snapshot = readDatabase()) {
      SourceReader reader = new SourceReader(source);
      Cut cut = new Cut(snapshot, List.of(VIEW), reader, reader.freshIndex());
      printUsage(cut.index(), cut.rows(VIEW.table()));
    }
    return ExitCode.OK;
  }

  private void printUsage(long index, RowCursor rows) {
    List<Line> lines = new ArrayList<>();
    for (Row row = rows.next(); row != null; row = rows.next()) {
      List<String> cells = row.cells().stream().map(Object::toString).toList();
      if (bucket == null || bucket.equals(cells.getFirst())) {
        lines.add(
            new Line(
                cells.get(0),
                cells.get(1),
                new BigInteger(cells.get(2)),
                new BigInteger(cells.get(3))));
      }
    }
    BigInteger objects = lines.stream().map(Line::objects).reduce(BigInteger.ZERO, BigInteger::add);
    BigInteger bytes = lines.stream().map(Line::bytes).reduce(BigInteger.ZERO, BigInteger::add);
    Table table = new Table().row("BUCKET", "STORAGE CLASS", "OBJECTS", "BYTES");
    lines.forEach(l -> table.row(l.bucket(), l.storageClass(), l.objects(), l.bytes()));
    print(
        new Usage(index, objects, bytes, lines),
        "%s%n%,d objects and %,d bytes at index %d".formatted(table, objects, bytes, index));
  }
}
