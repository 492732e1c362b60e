package quarry.meta.namespace.write.op;

import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.wire.ErrorCode;

/** A change to one object, which can be a write by itself or a part of a batch. */
interface ObjectChange {
  /** See {@link WriteOp#declare}. */
  void declare(ReadSet reads);

  /**
   * Looks up the undeclared rows that {@link #apply} needs, so that a batch reads them together.
   */
  default void readAhead(Transaction txn) {}

  /** Returns its {@link VersionOutcomes}, should it succeed. Call it before the change is made. */
  default long versionFlags(Transaction txn) {
    return 0;
  }

  /** Makes the change in a bucket that exists, or returns why its conditions forbid that. */
  ErrorCode apply(Transaction txn, long version) throws WriteRefusal;

  /** Returns the modification time that its reply gives. Call it once the change is made. */
  default long modifiedMs(Transaction txn) {
    return txn.timeMs();
  }

  /** Whether the record that it stores has a time other than the log's. */
  default boolean bringsTime() {
    return false;
  }

  /** Returns about the size of its keys and its record. */
  int bytes();

  /** See {@link WriteOp#touch}. */
  default long touch() {
    return 0;
  }
}
