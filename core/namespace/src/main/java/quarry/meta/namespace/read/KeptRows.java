package quarry.meta.namespace.read;

import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.Records;
import quarry.meta.protocol.Limits;

/** Deleted and overwritten objects that a pin keeps on disk. Not thread-safe. */
final class KeptRows {
  private long rows;
  private long mostBytes;
  private long successorBytes;

  void add(Replacement replaced) {
    byte[] before = replaced.before();
    rows++;
    boolean mayBeCut = before.length == Payload.OLD_HEAD_BYTES;
    int head = mayBeCut ? Limits.FULL_RECORD_BYTES : before.length;
    mostBytes += replaced.key().length + head + Records.mostBodyBytes(before);
    successorBytes += replaced.successorBytes();
  }

  KeptRows add(KeptRows more) {
    rows += more.rows;
    mostBytes += more.mostBytes;
    successorBytes += more.successorBytes;
    return this;
  }

  KeptRows negated() {
    KeptRows opposite = new KeptRows();
    opposite.rows = -rows;
    opposite.mostBytes = -mostBytes;
    opposite.successorBytes = -successorBytes;
    return opposite;
  }

  /**
   * The log does not say whether an old row had a body. So it is taken to be as large as the mean
   * row, or as its successor, if it can have been.
   */
  long bytes(long meanRowBytes) {
    return (long)
        Math.min(
            (double) mostBytes, Math.max((double) rows * meanRowBytes, (double) successorBytes));
  }
}
