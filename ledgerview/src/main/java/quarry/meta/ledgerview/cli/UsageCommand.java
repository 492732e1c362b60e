package quarry.meta.ledgerview.cli;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.ledgerview.audit.Cut;
import quarry.meta.ledgerview.mirror.Row;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.mirror.SourceReader;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.View;

/** Prints {@code bucket_usage} with its index. */
@Command(
    name = "usage",
    description = "Print objects and bytes by bucket and storage class, with their index.",
    mixinStandardHelpOptions = true)
final class UsageCommand implements Runnable {
  private static final View VIEW = new BucketUsage();

  @Mixin private DatabaseOption database;
  @Mixin private SourceOptions cluster;
  @Mixin private Output output;

  @Option(
      names = "--fresh",
      description = "Reflect every write acknowledged before now, or refuse. Needs the cluster.")
  private boolean fresh;

  @Option(names = "--bucket", description = "Only this bucket.")
  private @Nullable String bucket;

  record Usage(long index, BigInteger objects, BigInteger bytes, List<Line> buckets) {}

  record Line(String bucket, String storageClass, BigInteger objects, BigInteger bytes) {}

  @Override
  public void run() {
    if (!fresh) {
      try (DatabaseSnapshot snapshot = database.snapshot()) {
        print(snapshot.published(VIEW.table().name()).index(), snapshot.rows(VIEW.table()));
      }
      return;
    }
    try (ClientSource source = cluster.connect();
        DatabaseSnapshot snapshot = database.snapshot()) {
      SourceReader reader = new SourceReader(source);
      Cut cut = new Cut(snapshot, List.of(VIEW), reader, reader.freshIndex());
      print(cut.index(), cut.rows(VIEW.table()));
    }
  }

  private void print(long index, RowCursor rows) {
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
    List<List<Object>> table = new ArrayList<>();
    table.add(List.of("BUCKET", "STORAGE CLASS", "OBJECTS", "BYTES"));
    lines.forEach(l -> table.add(List.of(l.bucket(), l.storageClass(), l.objects(), l.bytes())));
    output.print(
        new Usage(index, objects, bytes, lines),
        "%s%n%,d objects and %,d bytes at index %d"
            .formatted(Output.table(table), objects, bytes, index));
  }
}
