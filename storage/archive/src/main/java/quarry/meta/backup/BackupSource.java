package quarry.meta.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import quarry.meta.client.Cursor;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.StoredRow;

/** A namespace at one index, from a running node, a stopped one or an archive. */
public interface BackupSource {
  /** Takes objects of one bucket. */
  interface Runs {
    void accept(BucketObjects run) throws IOException;
  }

  /** Takes rows that are neither buckets nor objects. */
  interface RowSink {
    void accept(StoredRow row) throws IOException;
  }

  /** Names it to a later process, if it can outlive this one. */
  Optional<String> token();

  String clusterId();

  /** 0 if it is not known, as before the upgrade from 0.1.0. */
  default long historyId() {
    return 0;
  }

  long index();

  /**
   * Its place in the log, with a hash if one is known. No change lies between that and its index.
   */
  default Cursor cursor() {
    return new Cursor(clusterId(), historyId(), index(), 0);
  }

  /** For deleted objects: a key that was deleted again after this index may still be among them. */
  default long deletesKnownThrough() {
    return index();
  }

  /** Whether it is all of the namespace. The log has a count and a digest only for that. */
  default boolean isWhole() {
    return true;
  }

  /** The log's own count. */
  long loggedObjects();

  /** The log's own digest, unless the node is too old to tell it. */
  OptionalLong loggedDigest();

  /** The settings that belong to the data, and so to a cluster that is restored from it. */
  SortedMap<String, ByteString> settings();

  List<BucketRecord> buckets() throws IOException;

  /** The format level that its other rows need; 0 if it certainly has none. */
  default int otherRowsLevel() throws IOException {
    return 0;
  }

  /** Hands on its rows of data that are neither buckets nor objects, in order. */
  default void scanOtherRows(RowSink rows) throws IOException {}

  /** How many parts its objects are in. */
  int ranges();

  /** Hands on a part's objects, in order. Several parts may be scanned at once. */
  void scan(int range, Runs runs) throws IOException;

  /** A part is durable elsewhere, and will not be scanned again. */
  default void release(int range) throws IOException {}
}
