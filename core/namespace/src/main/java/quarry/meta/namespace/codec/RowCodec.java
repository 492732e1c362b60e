package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import quarry.meta.protocol.wire.Change;

/** What the log and the change stream must know of one {@link RowKind}'s values. */
public interface RowCodec {
  /** For rows that count as no object, and that readers of changes are not told of. */
  RowCodec OPAQUE = new RowCodec() {};

  /** Returns what each row adds to the count of objects. */
  default int objects() {
    return 0;
  }

  /** Whether a row may get another value, and not only be made and deleted. */
  default boolean isReplaceable() {
    return true;
  }

  /** Returns as much of a replaced or deleted value as the log keeps. */
  default byte[] loggedOldValue(byte[] value) {
    return value;
  }

  /** Returns a version in the row's key that a loaded store must not give out again, or 0. */
  default long versionInKey(byte[] key) {
    return 0;
  }

  /** The codec of a kind whose rows count towards their bucket's totals and quotas. */
  interface Counted extends RowCodec {
    /**
     * Returns how many objects a value, or its {@link #loggedOldValue}, adds to the totals. That
     * may have been {@linkplain Payload#decodeToApply cut}.
     */
    int countedObjects(byte[] value);

    /** The same for bytes. It is never negative. */
    long countedBytes(byte[] value);

    default int objectsGained(Effect effect) {
      byte[] before = effect.before();
      byte[] after = effect.after();
      return (after == null ? 0 : countedObjects(after))
          - (before == null ? 0 : countedObjects(before));
    }

    default long bytesGained(Effect effect) {
      byte[] before = effect.before();
      byte[] after = effect.after();
      return (after == null ? 0 : countedBytes(after))
          - (before == null ? 0 : countedBytes(before));
    }
  }

  /** The codec of a kind whose rows can hold a blob. Each belongs to a bucket. */
  interface Holder extends RowCodec {
    /** Returns the location in a value, or in its {@link #loggedOldValue}. It may be empty. */
    ByteString location(byte[] value);
  }

  /** The codec of a kind whose effects readers of the change stream see. */
  interface Streamed extends RowCodec {
    /**
     * Whether readers that do not ask for the object model skip this kind. No kind of change after
     * format level 3 may be skipped: a reader that does not know it must be refused.
     */
    default boolean needsObjectModel() {
      return false;
    }

    Change.Kind kindOf(Effect effect);

    /** Writes the fields of a {@code Change} that describe the effect, other than its kind. */
    void writeChange(Effect effect, boolean fullEntries, ByteWriter out);
  }
}
