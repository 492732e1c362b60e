package quarry.meta.transfer;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.StableSort;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * All the rows of an import, sorted on disk, so that those of one key meet however far apart the
 * files have them. It is filled first, and then cut into chunks. For one thread.
 */
final class SortedInput implements Closeable {
  /** Large enough that the pause between chunks is rare. */
  private static final int CHUNK_ROWS = 100_000;

  private static final int CHUNK_BYTES = 32 << 20;

  /** One key's rows are held together. */
  private static final int MAX_KEY_BYTES = 64 << 20;

  private static final int ROW_OVERHEAD_BYTES = 200;

  /** A decoded entry of user metadata is several objects, however short it is. */
  private static final int ENTRY_OVERHEAD_BYTES = 150;

  /** What many rows have in common, and is kept in memory. */
  private record Source(Path file, ExportFormat.@Nullable Origin export) {}

  /** Every bucket that a good row names. */
  final Map<String, InputBucket> buckets = new HashMap<>();

  private final StableSort sorter;
  private final List<Source> sources = new ArrayList<>();
  private StableSort.@Nullable Value ahead;
  private long taken;
  private long oldVersions;
  private long bad;

  SortedInput(Path scratch) {
    this.sorter = new StableSort(scratch);
  }

  void add(String bucket, Row row) {
    Source source = new Source(row.place().file(), row.export());
    if (sources.isEmpty() || !sources.getLast().equals(source)) {
      sources.add(source);
    }
    InputBucket named = buckets.computeIfAbsent(bucket, _ -> new InputBucket());
    named.nameIn(row.export());
    named.hasExportedObjects |= row.export() != null;
    try {
      sorter.add(bucket, row.state().record().getKey(), encode(row));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void addBucket(
      String name, CreateBucket made, Place place, ExportFormat.@Nullable Origin export) {
    buckets.computeIfAbsent(name, _ -> new InputBucket()).addRow(place, made, export);
  }

  void countOldVersion() {
    oldVersions++;
  }

  void countBad() {
    bad++;
  }

  /** The rows that were left out as they were read. */
  ImportReport dropped() {
    return new ImportReport(0, 0, 0, oldVersions, 0, bad);
  }

  /** How many rows were added. */
  long size() {
    return sorter.size();
  }

  /** How many rows have been passed over, or handed out in chunks. */
  long taken() {
    return taken;
  }

  /** Ends the filling, and passes over as many rows as {@link #taken} once gave. */
  void startAfter(long rows) throws IOException {
    ahead = sorter.next();
    while (taken < rows && ahead != null) {
      advance();
    }
  }

  boolean hasMore() {
    return ahead != null;
  }

  /** The next keys in order, each with all of its rows. */
  Chunk next() throws IOException {
    Chunk chunk = new Chunk();
    long end = taken + CHUNK_ROWS;
    for (long bytes = 0; ahead != null && taken < end && bytes < CHUNK_BYTES; ) {
      bytes += moveKey(ahead, chunk);
    }
    return chunk;
  }

  /** Returns about how much memory the key's rows take. */
  private long moveKey(StableSort.Value first, Chunk chunk) throws IOException {
    List<Row> rows = new ArrayList<>(1);
    long count = 0;
    long bytes = 0;
    for (; ahead != null && ahead.hasKeyOf(first); advance()) {
      count++;
      bytes += ahead.bytes().length + ROW_OVERHEAD_BYTES;
      if (bytes <= MAX_KEY_BYTES) {
        Row row = decode(ahead.bytes());
        bytes += (long) row.state().record().getUserMetadataCount() * ENTRY_OVERHEAD_BYTES;
        rows.add(row);
      }
    }
    if (count == rows.size()) {
      chunk.add(first.bucket(), new KeyRows(rows, false));
    } else {
      chunk.leftOut.unsettled(
          rows.getFirst().place(),
          "the key has " + count + " rows, which are too many to settle; keep only the newest",
          count);
    }
    return bytes;
  }

  private void advance() throws IOException {
    taken++;
    ahead = sorter.next();
  }

  private byte[] encode(Row row) throws IOException {
    KeyState state = row.state();
    byte[] bytes = new byte[Integer.BYTES + Long.BYTES + 3 + state.record().getSerializedSize()];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    out.writeFixed32NoTag(sources.size() - 1);
    out.writeFixed64NoTag(row.place().line());
    out.writeBoolNoTag(state.dated());
    out.writeBoolNoTag(state.deleted());
    out.writeBoolNoTag(state.toTheMinute());
    state.record().writeTo(out);
    return bytes;
  }

  private Row decode(byte[] bytes) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    Source source = sources.get(in.readFixed32());
    Place place = new Place(source.file, in.readFixed64());
    boolean dated = in.readBool();
    boolean deleted = in.readBool();
    boolean toTheMinute = in.readBool();
    return new Row(
        place,
        new KeyState(ObjectRecord.parseFrom(in), dated, deleted, toTheMinute),
        source.export);
  }

  @Override
  public void close() throws IOException {
    sorter.close();
  }
}
