package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.List;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.TombstoneRows;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.RemovedBuckets;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ReadTombstones;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Tombstones;

/** Says what is known of a bucket's deletes. It runs on a worker. */
record TombstonesRead(ReadTombstones asked) implements Read {
  @Override
  public Reply attempt(ReadContext context) {
    StoreView rows = context.view().rows();
    ByteString bucket = asked.getBucketBytes();
    Tombstones.Builder found = Tombstones.newBuilder();
    found.setBucketExists(rows.get(Keys.bucket(bucket)) != null);
    found.setBlobsWait(BlobRows.isDeferring(rows.get(BlobRows.markKey(bucket).bytes())));
    byte[] tracking = rows.get(TombstoneRows.trackingKey(bucket).bytes());
    if (found.getBucketExists() || tracking != null) {
      found.setTracking(TombstoneRows.decodeTracking(tracking));
    } else if (context.view().position().totals().equals(Totals.EMPTY)) {
      found.getTrackingBuilder().setState(DeleteTracking.State.NO_DELETES);
    } else {
      found.setTracking(RemovedBuckets.trackingOfNew(context.view().settings(), bucket));
    }
    List<byte[]> keys =
        asked.getKeysList().stream().map(key -> TombstoneRows.key(bucket, key).bytes()).toList();
    if (!keys.isEmpty()) {
      for (byte[] value : rows.getAll(keys)) {
        found.addTombstones(TombstoneRows.decode(value));
      }
    }
    return Replies.ok(context.index(), found.build());
  }
}
