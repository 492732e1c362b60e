package quarry.meta.transfer;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.sort.StableSort;

/** The form in which rows are sorted. It leaves out the key, which the sort has. Thread-safe. */
final class RowPacking {
  /** What many rows have in common, and is kept in memory. */
  private record Source(Path file, ExportFormat.@Nullable Origin export, Begun begun) {}

  private final List<Source> sources = new CopyOnWriteArrayList<>();

  /** Returns a number for the rows that are of the same file and export as this one. */
  synchronized int addSourceOf(Row row) {
    sources.add(new Source(row.place().file(), row.export(), row.begun()));
    return sources.size() - 1;
  }

  static byte[] pack(Row row, int source) throws IOException {
    KeyState state = row.state();
    ObjectRecord record = state.record().toBuilder().clearKey().build();
    byte[] bytes = new byte[Integer.BYTES + Long.BYTES + 5 + record.getSerializedSize()];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    out.writeFixed32NoTag(source);
    out.writeFixed64NoTag(row.place().line());
    out.writeBoolNoTag(state.dated());
    out.writeBoolNoTag(state.deleted());
    out.writeBoolNoTag(state.toTheMinute());
    out.writeBoolNoTag(row.standing() == Row.Standing.LATEST);
    out.writeBoolNoTag(row.standing() == Row.Standing.OLD);
    record.writeTo(out);
    return bytes;
  }

  Row unpack(StableSort.Value value) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(value.bytes());
    Source source = sources.get(in.readFixed32());
    Place place = new Place(source.file, in.readFixed64());
    boolean dated = in.readBool();
    boolean deleted = in.readBool();
    boolean toTheMinute = in.readBool();
    boolean isLatest = in.readBool();
    Row.Standing standing =
        in.readBool() ? Row.Standing.OLD : isLatest ? Row.Standing.LATEST : Row.Standing.UNSAID;
    ObjectRecord record = ObjectRecord.newBuilder().mergeFrom(in).setKey(value.key()).build();
    return new Row(
        place,
        new KeyState(record, dated, deleted, toTheMinute),
        source.export,
        source.begun,
        standing);
  }
}
