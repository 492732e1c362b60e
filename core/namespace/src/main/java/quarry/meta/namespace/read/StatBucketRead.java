package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Amount;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.codec.BucketUsage;
import quarry.meta.namespace.codec.CompleteMark;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.StatBucket;

/** A stat of one bucket. */
final class StatBucketRead implements Read {
  private final ByteString name;
  private final boolean details;
  private final UnloggedTotals unlogged;

  /** With details, it must run on a worker. */
  StatBucketRead(StatBucket request, UnloggedTotals unlogged) {
    this.unlogged = unlogged;
    this.name = request.getBucketBytes();
    this.details = request.getDetails();
  }

  @Override
  public @Nullable Reply attempt(ReadContext context) {
    Fetch rows = context.newFetch();
    return context.untilComplete(rows, () -> reply(context.view(), rows));
  }

  private Reply reply(NamespaceView view, StoreView rows) {
    long index = view.index();
    byte[] row = rows.get(Keys.bucket(name));
    if (row == null) {
      return ReadReplies.noSuchBucket(index);
    }
    BucketRecord.Builder bucket =
        describe(
            Records.decodeBucket(name, row, row.length),
            details ? unlogged.at(view, () -> Set.of(name)) : null,
            rows);
    if (details) {
      bucket.putAllSettings(
          BucketConfigs.decodeSettings(rows.get(BucketConfigs.settingsKey(name).bytes())));
    }
    return Replies.ok(index, bucket.build());
  }

  /**
   * Adds what the bucket's other rows say of it.
   *
   * @param unlogged null to leave out the details
   */
  static BucketRecord.Builder describe(
      BucketRecord plain, @Nullable Map<ByteString, Amount> unlogged, StoreView rows) {
    ByteString name = plain.getNameBytes();
    byte[] mark = rows.get(CompleteMark.key(name));
    BucketRecord.Builder bucket =
        plain.toBuilder().setComplete(mark != null).setProved(CompleteMark.isProved(mark));
    if (unlogged != null) {
      BucketUsage usage =
          BucketUsage.decode(name, rows.get(BucketUsage.key(name).bytes()))
              .plus(unlogged.get(name));
      byte[] config = rows.get(BucketConfigs.key(name).bytes());
      bucket.setId(usage.id()).setObjectModel(rows.get(BlobRows.markKey(name).bytes()) != null);
      if (usage.isCounted()) {
        bucket.setTotals(usage.totals().toWire());
      }
      if (config != null) {
        bucket.setConfig(BucketConfigs.decode(config));
      }
    }
    return bucket;
  }
}
