package example.store;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import quarry.meta.client.BucketDetails;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Reply;

/**
 * Limits the bytes of a bucket's writes that are under way. A quota counts them only from their
 * commit, so a tenant could otherwise fill the volume with writes that it never ends. Thread-safe.
 */
final class StagedBytes {
  /** So that small writes which race for a quota's last bytes all get the leader's verdict. */
  private static final long SLACK_BYTES = 64 << 20;

  private final ConcurrentMap<String, Long> byBucket = new ConcurrentHashMap<>();

  /**
   * Returns the same bytes. They count until the result is closed, which leaves the source open.
   */
  InputStream count(BucketDetails bucket, long statedSize, InputStream source) {
    if (bucket.quotaBytes().isEmpty() || bucket.totals().isEmpty()) {
      return new Counted(bucket.info().name(), Long.MAX_VALUE, source);
    }
    // A larger write exceeds the quota and grows the bucket, whatever it replaces.
    BigInteger held = bucket.totals().get().bytes().min(BigInteger.valueOf(Long.MAX_VALUE));
    long mostBytes = Math.max(bucket.quotaBytes().getAsLong(), held.longValue());
    requireFit(statedSize, mostBytes);
    return new Counted(bucket.info().name(), mostBytes, source);
  }

  private static void requireFit(long size, long mostBytes) {
    if (size > mostBytes) {
      throw ReplyErrors.toRefusal(Reply.newBuilder().setCause(Cause.QUOTA_EXCEEDED).build());
    }
  }

  private final class Counted extends InputStream {
    private final String bucket;
    private final long mostBytes;
    private final InputStream source;
    private long size;

    Counted(String bucket, long mostBytes, InputStream source) {
      this.bucket = bucket;
      this.mostBytes = mostBytes;
      this.source = source;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int most) throws IOException {
      int count = source.read(into, offset, most);
      if (count > 0) {
        size += count;
        long all = byBucket.merge(bucket, (long) count, Long::sum);
        requireFit(size, mostBytes);
        if (all - SLACK_BYTES > mostBytes) {
          throw new Refusal(
              503, "Unavailable", "the writes that are under way exceed the bucket's quota");
        }
      }
      return count;
    }

    @Override
    public void close() {
      byBucket.computeIfPresent(bucket, (_, all) -> all == size ? null : all - size);
      size = 0;
    }
  }
}
