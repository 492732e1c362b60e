package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;

/**
 * The row of one key's object. The invariant: only {@link #change} changes such a row, so a rule
 * about replaced or deleted records holds for every kind of write once it holds there. No other
 * class of this package has the row's key.
 */
final class ObjectRow {
  private final RowKey row;

  ObjectRow(ByteString bucket, ByteString key) {
    this.row = new RowKey(Keys.object(bucket, key));
  }

  /** Declares the row for a write that may change it. */
  void declare(ReadSet reads) {
    reads.exclusive(row);
  }

  void declareShared(ReadSet reads) {
    reads.shared(row);
  }

  /** Returns the stored record, or null if the key has no object. */
  byte @Nullable [] get(Transaction txn) {
    return txn.get(row);
  }

  boolean isSameAs(ObjectRow other) {
    return row.equals(other.row);
  }

  int keyBytes() {
    return row.bytes().length;
  }

  /** Stores a new object. */
  void put(Transaction txn, byte[] record) {
    change(txn, record, null);
  }

  /** Stores another record of the object that is there. */
  void amend(Transaction txn, byte[] record) {
    change(txn, record, null);
  }

  void delete(Transaction txn) {
    change(txn, null, null);
  }

  /** Deletes the source's object, which must exist, and stores it here with this record. */
  void moveFrom(Transaction txn, ObjectRow source, byte[] record) {
    change(txn, record, source);
  }

  private void change(Transaction txn, byte @Nullable [] record, @Nullable ObjectRow source) {
    if (record == null) {
      txn.delete(row);
    } else if (source == null) {
      txn.put(row, record);
    } else {
      txn.move(source.row, row, record);
    }
  }
}
