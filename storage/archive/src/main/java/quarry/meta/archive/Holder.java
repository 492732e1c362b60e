package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * One version of an object or an upload, as the holder of its blobs.
 *
 * @param name BUCKET/KEY
 * @param rule of its bucket when it ended, or at the archive's end
 * @param end how many changes of the replay came before its end, or {@link #LIVE}
 */
@SuppressWarnings("EnumOrdinal") // The encoding never leaves one process's sort.
record Holder(ByteString name, long version, BlobRule rule, long end, Fate fate) {
  static final long LIVE = Long.MAX_VALUE;

  enum Fate {
    /** It is live, or ended by a change that is not being undone. */
    STANDS,
    /** It ended by one of the deletes, in any bucket. */
    DELETED,
    /** Likewise, and this export would bring it back. */
    RESTORED
  }

  static ByteString nameOf(String bucket, ByteString key) {
    return ByteString.copyFromUtf8(bucket + "/").concat(key);
  }

  Holder with(Fate other) {
    return new Holder(name, version, rule, end, other);
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(2 * Long.BYTES + 2 + name.size());
    out.putLong(version).put((byte) rule.ordinal()).putLong(end).put((byte) fate.ordinal());
    name.copyTo(out);
    return out.array();
  }

  static Holder decode(byte[] value) {
    ByteBuffer in = ByteBuffer.wrap(value);
    long version = in.getLong();
    BlobRule rule = BlobRule.values()[in.get()];
    long end = in.getLong();
    Fate fate = Fate.values()[in.get()];
    return new Holder(ByteString.copyFrom(in), version, rule, end, fate);
  }
}
