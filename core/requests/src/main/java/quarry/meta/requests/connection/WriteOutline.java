package quarry.meta.requests.connection;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteId;

/**
 * What a {@link WriteDoor} needs to know of a write, which is read without building its records.
 *
 * @param forwardedFor the key id of the caller for whom a node sends it, or empty
 */
record WriteOutline(long id, String forwardedFor, long session, boolean isBulk) {
  private static final int ID = Request.ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
  private static final int WRITE_ID =
      Request.WRITE_ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int WRITE =
      Request.WRITE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int CALLER_KEY_ID =
      Request.CALLER_KEY_ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int SESSION = WriteId.SESSION_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
  private static final int BATCH =
      Write.BATCH_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** Returns null if the request is no write. */
  static @Nullable WriteOutline of(byte[] frame, int length) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(frame, 0, length);
    long id = 0;
    String forwardedFor = "";
    long session = 0;
    boolean isWrite = false;
    boolean isBulk = false;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case ID -> id = in.readUInt64();
        case CALLER_KEY_ID -> forwardedFor = in.readString();
        case WRITE_ID -> session = readSession(in);
        case WRITE -> {
          isWrite = true;
          isBulk = countBatchOps(in) >= PendingWrite.MIN_BULK_KEYS;
        }
        default -> in.skipField(tag);
      }
    }
    return isWrite ? new WriteOutline(id, forwardedFor, session, isBulk) : null;
  }

  /** The frame has not been weighed, so no part of it may be parsed into a message. */
  private static long readSession(CodedInputStream in) throws IOException {
    long session = 0;
    int afterId = in.pushLimit(in.readRawVarint32());
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      if (tag == SESSION) {
        session = in.readUInt64();
      } else {
        in.skipField(tag);
      }
    }
    in.popLimit(afterId);
    return session;
  }

  private static int countBatchOps(CodedInputStream in) throws IOException {
    int ops = 0;
    int afterWrite = in.pushLimit(in.readRawVarint32());
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      if (tag == BATCH) {
        int afterBatch = in.pushLimit(in.readRawVarint32());
        for (int op = in.readTag(); op != 0; op = in.readTag()) {
          in.skipField(op);
          ops++;
        }
        in.popLimit(afterBatch);
      } else {
        in.skipField(tag);
      }
    }
    in.popLimit(afterWrite);
    return ops;
  }
}
