package quarry.meta.namespace;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.OptionalLong;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.store.Row;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.StoredRow;

/**
 * Counts and digests rows of data as the log does, so that a copy of the namespace can be compared
 * with the log's own figures. For one thread.
 */
public final class Tally {
  private long objects;
  private long digest;

  /** Returns the bucket's row. */
  public Row add(BucketRecord bucket) {
    return add(Keys.bucket(bucket.getNameBytes()), Records.encodeBucket(bucket.getCreatedMs()));
  }

  /** Returns the object's row. */
  public Row add(ByteString bucket, ObjectRecord object) {
    objects++;
    return add(
        Keys.object(bucket, object.getKey()),
        Records.encode(object, object.getVersion(), object.getModifiedMs()));
  }

  public void add(BucketObjects run) {
    run.getObjectsList().forEach(object -> add(run.getBucketBytes(), object));
  }

  public Row add(StoredRow other) {
    return add(other.getKey().toByteArray(), other.getValue().toByteArray());
  }

  /** Takes a row of data in its stored form. */
  public void add(Row data) {
    objects += RowKind.of(data.key()).codec().objects();
    add(data.key(), requireNonNull(data.value()));
  }

  /** Adds what another has counted. */
  public void add(long moreObjects, long theirDigest) {
    objects += moreObjects;
    digest += theirDigest;
  }

  private Row add(byte[] key, byte[] value) {
    digest += RowKey.digest(RowKey.hash(key, key.length), value, value.length);
    return new Row(key, value);
  }

  public long objects() {
    return objects;
  }

  public long digest() {
    return digest;
  }

  /**
   * Refuses a copy that differs from the log.
   *
   * @param loggedDigest empty if the node that was copied is too old to tell it
   */
  public void requireAsLogged(long loggedObjects, OptionalLong loggedDigest) throws IOException {
    String difference;
    if (objects != loggedObjects) {
      difference = "it gave %d objects where the log counts %d".formatted(objects, loggedObjects);
    } else if (loggedDigest.orElse(digest) != digest) {
      difference = "its records do not have the log's digest";
    } else {
      return;
    }
    throw new DamagedStoreException(
        "the node's store is damaged: " + difference + ". Nothing was written; use another node");
  }

  /** The fault is the node's, so reading the same pin again is of no use. */
  public static final class DamagedStoreException extends IOException {
    private static final long serialVersionUID = 1L;

    private DamagedStoreException(String message) {
      super(message);
    }
  }
}
