package quarry.meta.ledgerview.mirror;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import quarry.meta.protocol.SplitMessage;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;

/**
 * Takes out of a heavy page of changes the fields that no view can see. Each view parses its own
 * copy of a page, and one entry's user metadata can take hundreds of megabytes when parsed.
 */
public final class LeanPages {
  /** A lighter page parses into some tens of megabytes at most, and is not worth copying. */
  private static final int HEAVY_BYTES = 2 << 20;

  private static final int[] UNSEEN_FIELDS = {
    ObjectRecord.USER_METADATA_FIELD_NUMBER,
    ObjectRecord.BODY_FIELD_NUMBER,
    ObjectRecord.LOCATION_FIELD_NUMBER,
    ObjectRecord.CONTENT_TYPE_FIELD_NUMBER
  };

  private interface Edit {
    ByteString apply(ByteString message) throws IOException;
  }

  private LeanPages() {}

  /** Takes the reply to a read of changes. A malformed one is left for its reader to report. */
  public static Reply of(Reply reply) {
    if (reply.getBody().size() < HEAVY_BYTES) {
      return reply;
    }
    try {
      return reply.toBuilder()
          .setBody(editEach(reply.getBody(), ChangePage.ENTRIES_FIELD_NUMBER, LeanPages::entry))
          .build();
    } catch (IOException malformed) {
      return reply;
    }
  }

  private static ByteString entry(ByteString entry) throws IOException {
    return editEach(entry, ChangeEntry.CHANGES_FIELD_NUMBER, LeanPages::change);
  }

  private static ByteString change(ByteString change) throws IOException {
    ByteString half = editEach(change, Change.BEFORE_FIELD_NUMBER, LeanPages::record);
    return editEach(half, Change.AFTER_FIELD_NUMBER, LeanPages::record);
  }

  private static ByteString record(ByteString record) throws IOException {
    ByteString rest = record;
    for (int field : UNSEEN_FIELDS) {
      rest = SplitMessage.of(rest, field).rest();
    }
    return rest;
  }

  /** Returns a copy, which keeps none of the message's bytes alive. */
  private static ByteString editEach(ByteString message, int field, Edit edit) throws IOException {
    SplitMessage split = SplitMessage.of(message, field);
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, 256);
    for (ByteString part : split.parts()) {
      out.writeBytes(field, edit.apply(part));
    }
    out.writeRawBytes(split.rest());
    out.flush();
    return bytes.toByteString();
  }
}
