package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.function.Function;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.VersionRows;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.StatVersion;

/** A stat of one version. It runs on a worker. */
record StatVersionRead(StatVersion asked) implements Read {
  @Override
  public Reply attempt(ReadContext context) {
    return withRecord(
        context,
        asked.getBucketBytes(),
        asked.getKey(),
        asked.getVersionId(),
        record -> ReadReplies.ok(context.index(), Records.toWire(record)));
  }

  /** Answers from a version's record, unless it is missing or is a delete marker. */
  static Reply withRecord(
      ReadContext context,
      ByteString bucket,
      ByteString key,
      long id,
      Function<byte[], Reply> answer) {
    StoreView rows = context.view().rows();
    VersionRows.Found found = VersionRows.find(bucket, key, id, row -> rows.get(row.bytes()));
    Reply.Builder refusal = ReadReplies.noSuchKey(context.index()).toBuilder();
    if (found == null) {
      return rows.get(Keys.bucket(bucket)) == null
          ? ReadReplies.noSuchBucket(context.index())
          : refusal.setCause(Cause.NO_SUCH_VERSION).build();
    }
    return Records.isMarker(found.record())
        ? refusal.setCause(Cause.DELETE_MARKER).setBody(Records.toWire(found.record())).build()
        : answer.apply(found.record());
  }
}
