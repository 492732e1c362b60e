package quarry.meta.protocol;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/**
 * Parses the commonest request, a stat with no options, without the nested builders of the
 * generated parser.
 */
public final class PlainStats {

  private static final int ID = Request.ID_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int HISTORY_ID = Request.HISTORY_ID_FIELD_NUMBER << 3 | WIRETYPE_FIXED64;
  private static final int SEEN_INDEX = Request.SEEN_INDEX_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int SEEN_ERA = Request.SEEN_ERA_FIELD_NUMBER << 3 | WIRETYPE_FIXED64;
  private static final int STAT = Request.STAT_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int BUCKET = Stat.BUCKET_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int KEY = Stat.KEY_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;

  private PlainStats() {}

  /** Returns what {@link Request#parseFrom} would, or null for any other frame. */
  public static @Nullable Request parse(byte[] frame, int length) throws IOException {

    CodedInputStream in = CodedInputStream.newInstance(frame, 0, length);
    int tag = in.readTag();
    long id = 0;
    if (tag == ID) {
      id = in.readUInt64();
      tag = in.readTag();
    }
    Stat stat = tag == STAT ? readStat(in) : null;
    if (stat == null) {
      return null;
    }
    Request.Builder request = Request.newBuilder().setStat(stat);
    for (tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case ID -> id = in.readUInt64();
        case HISTORY_ID -> request.setHistoryId(in.readFixed64());
        case SEEN_INDEX -> request.setSeenIndex(in.readUInt64());
        case SEEN_ERA -> request.setSeenEra(in.readFixed64());
        default -> {
          return null;
        }
      }
    }
    return request.setId(id).build();
  }

  private static @Nullable Stat readStat(CodedInputStream in) throws IOException {
    int outerLimit = in.pushLimit(in.readRawVarint32());
    if (in.readTag() != BUCKET) {
      return null;
    }
    String bucket = in.readStringRequireUtf8();
    if (in.readTag() != KEY) {
      return null;
    }
    Stat stat = Stat.newBuilder().setBucket(bucket).setKey(in.readBytes()).build();
    boolean isWhole = in.isAtEnd();
    in.popLimit(outerLimit);
    return isWhole ? stat : null;
  }
}
