import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.HexFormat;
import java.util.List;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * How records lie in the table. Numbers stand for buckets and classes, which favours PostgreSQL.
 */
final class Rows {
  private static final List<String> CLASSES = List.of("STANDARD", "STANDARD_IA", "GLACIER");

  private Rows() {}

  static int bucket(String name) {
    return Integer.parseInt(name.substring(name.lastIndexOf('-') + 1));
  }

  static int storageClass(ObjectRecord record) {
    return CLASSES.indexOf(record.getStorageClass());
  }

  /** A line for COPY. */
  static String text(String bucket, ObjectRecord record) {
    return "%d\t%s\t%d\t%s\t%d\t\\\\x%s\n"
        .formatted(
            bucket(bucket),
            record.getKey().toStringUtf8(),
            record.getSize(),
            record.getEtag(),
            storageClass(record),
            HexFormat.of().formatHex(record.getLocation().toByteArray()));
  }

  /** Reads the binary columns of a stat or a list, in the order of schema.sql. */
  static ObjectRecord record(ByteBuf row, boolean hasLocation) {
    return ObjectRecord.newBuilder()
        .setKey(bytes(row))
        .setSize(column(row).readLong())
        .setEtag(ByteBufUtil.hexDump(column(row)))
        .setStorageClass(CLASSES.get(column(row).readShort()))
        .setLocation(hasLocation ? bytes(row) : ByteString.EMPTY)
        .build();
  }

  static ByteString bytes(ByteBuf row) {
    return ByteString.copyFrom(column(row).nioBuffer());
  }

  private static ByteBuf column(ByteBuf row) {
    return row.readSlice(row.readInt());
  }
}
