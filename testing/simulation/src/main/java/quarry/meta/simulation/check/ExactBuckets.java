package quarry.meta.simulation.check;

import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Write;
import quarry.meta.simulation.world.Violation;

/** A bucket's totals and configuration are exact, its id is its alone, and its quotas hold. */
final class ExactBuckets {
  private static final String NAME = "exact buckets";

  /** The place in the log at which a bucket was created. */
  private record Birth(long index, int change) {}

  private final History history;
  private final Map<Long, Birth> birthsById = new HashMap<>();
  private final Map<Birth, Long> idsByBirth = new HashMap<>();

  ExactBuckets(History history) {
    this.history = history;
  }

  /** Whether a write whose conditions hold would grow a bucket past a quota. */
  static boolean isOverQuota(Write write, History.Contents before) {
    History.Contents after =
        new History.Contents(
            before.buckets(),
            new TreeMap<>(before.objects()),
            before.configs(),
            before.uploads(),
            before.old());
    for (BatchOp op : Writes.operations(write)) {
      String bucket = Writes.bucket(write, op);
      String target = History.path(bucket, Writes.target(op));
      switch (op.getOpCase()) {
        case PUT -> after.objects().put(target, op.getPut().getRecord());
        case COPY -> after.objects().put(target, after.sourceOf(op.getCopy(), bucket));
        case DELETE -> after.objects().remove(target);
        case RENAME ->
            after
                .objects()
                .put(target, after.objects().remove(History.path(bucket, op.getRename().getKey())));
        default -> {}
      }
    }
    return before.configs().keySet().stream()
        .anyMatch(bucket -> growsPastQuota(bucket, before, after));
  }

  private static boolean growsPastQuota(
      String bucket, History.Contents before, History.Contents after) {
    BucketConfig config = before.config(bucket);
    return (config.hasQuotaBytes()
            && after.bytesIn(bucket) > Math.max(config.getQuotaBytes(), before.bytesIn(bucket)))
        || (config.hasQuotaObjects()
            && after.in(bucket).size()
                > Math.max(config.getQuotaObjects(), before.in(bucket).size()));
  }

  void check(ServedRead read) {
    if (!read.request().getStatBucket().getDetails() || read.reply().getError() != ErrorCode.OK) {
      return;
    }
    BucketRecord told = parse(read.reply());
    String bucket = told.getName();
    long index = read.reply().getIndex();
    History.Contents contents = history.contentsAt(index);
    Birth birth = birthOf(bucket, index);
    boolean hasTrueTotals =
        told.hasTotals()
            ? told.getTotals().getObjects() == contents.storedIn(bucket).size()
                && new BigInteger(1, told.getTotals().getBytes().toByteArray())
                    .equals(BigInteger.valueOf(contents.bytesIn(bucket)))
            : !told.getConfig().hasQuotaBytes() && !told.getConfig().hasQuotaObjects();
    boolean hasOwnId =
        told.getId() == 0
            ? !told.hasTotals()
            : birthsById.computeIfAbsent(told.getId(), _ -> birth).equals(birth)
                && idsByBirth.computeIfAbsent(birth, _ -> told.getId()) == told.getId();
    Violation.unless(
        hasTrueTotals && hasOwnId && told.getConfig().equals(contents.config(bucket)),
        NAME,
        () ->
            "%s answered %s at index %d, where it held %s"
                .formatted(read.node(), told, index, contents));
  }

  private Birth birthOf(String bucket, long index) {
    for (long at = index; at > 0; at--) {
      List<Change> changes = history.step(at).changes();
      for (int i = changes.size() - 1; i >= 0; i--) {
        if (changes.get(i).getKind() == Change.Kind.BUCKET_CREATED
            && changes.get(i).getBucket().equals(bucket)) {
          return new Birth(at, i);
        }
      }
    }
    throw new IllegalStateException(bucket + " was never created");
  }

  private static BucketRecord parse(Reply reply) {
    try {
      return BucketRecord.parseFrom(reply.getBody());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }
}
