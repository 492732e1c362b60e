package quarry.meta.namespace.read;

import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Records;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.StatResult;
import quarry.meta.protocol.wire.StatResults;

/** The rows of a many-key stat. They are weighed as they are found, before any reply is built. */
final class FoundRecords {
  /** The most that a result's tags and a class's name add to its row, but for its etag. */
  private static final int FRAMING_BYTES = 48;

  private final byte[] @Nullable [] rows;
  private final long maxBytes;
  private long bytes;

  FoundRecords(int keys, long maxBytes) {
    this.rows = new byte[keys][];
    this.maxBytes = maxBytes;
  }

  /** Returns the refusal if the reply has become too large. */
  @Nullable Reply add(int position, byte @Nullable [] row) {
    rows[position] = row;
    // A hexadecimal etag is stored in half its length.
    bytes +=
        FRAMING_BYTES
            + (row == null ? 0 : row.length + Math.min(row.length, Limits.ETAG_BYTES / 2));
    return bytes > maxBytes ? Replies.tooLarge() : null;
  }

  Reply reply(long index) {
    ByteWriter out = new ByteWriter((int) bytes);
    for (byte[] row : rows) {
      int result = out.beginMessage(StatResults.RESULTS_FIELD_NUMBER);
      if (row != null) {
        int start = out.beginMessage(StatResult.RECORD_FIELD_NUMBER);
        Records.writeFields(row, row.length, true, out);
        out.endMessage(start);
      }
      out.endMessage(result);
    }
    return ReadReplies.ok(index, out.finish());
  }
}
