package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.codec.CompleteMark;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.Feature;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.UpdateBucket;

/**
 * Sets and clears one bucket's {@link CompleteMark}.
 *
 * <p>Two invariants hold. From level 4, every new mark is proved, or made with its bucket. A write
 * that sets or proves the mark, or stores a policy or an ACL, never leaves the bucket with both.
 * Listeners apply neither, so they must not answer for such a bucket.
 */
final class Completeness {
  /** The settings in which a store records who may read the bucket. */
  private static final List<String> ACCESS_RULES = List.of("policy", "acl");

  private final RowKey mark;
  private final RowKey settings;

  Completeness(ByteString bucket) {
    this.mark = new RowKey(CompleteMark.key(bucket));
    this.settings = BucketConfigs.settingsKey(bucket);
  }

  RowKey row() {
    return mark;
  }

  void declare(ReadSet reads, UpdateBucket update) {
    if (update.getComplete() || update.getProved()) {
      reads.unlocked(mark);
      reads.unlocked(settings);
    }
  }

  /**
   * Call it once the update's settings are in the transaction.
   *
   * @param isNew whether this write makes the bucket, which then has no object outside the records
   */
  void write(Transaction txn, UpdateBucket update, boolean isNew) throws WriteRefusal {
    if (update.hasComplete() && !update.getComplete()) {
      txn.delete(mark);
    } else if (update.getComplete() || update.getProved()) {
      requireNoAccessRule(txn);
      byte[] old = txn.get(mark);
      // Below that level, the store that makes a bucket may be one with an index of its own.
      boolean needsProof = Feature.PROVED_MARKS.isOnAt(txn.formatLevel());
      boolean isProved = (isNew && needsProof) || update.getProved() || CompleteMark.isProved(old);
      if (old == null && !isProved && needsProof) {
        throw new WriteRefusal(
            ErrorCode.PRECONDITION_FAILED,
            "a bucket that exists is marked complete only with a proof that its store answers from"
                + " the records; run 'quarry-meta update-bucket BUCKET --complete --store URL'");
      } else if (update.getComplete() || old != null) {
        txn.put(mark, CompleteMark.value(isProved));
      }
    } else if (accessRuleIn(update.getSettingsMap()).isPresent()) {
      txn.delete(mark);
    }
  }

  private void requireNoAccessRule(Transaction txn) throws WriteRefusal {
    Optional<String> rule = accessRuleIn(BucketConfigs.decodeSettings(txn.get(settings)));
    if (rule.isPresent()) {
      throw new WriteRefusal(
          ErrorCode.PRECONDITION_FAILED,
          "a bucket with the setting \"%s\" cannot be complete, since listeners do not apply it"
              .formatted(rule.get()));
    }
  }

  private static Optional<String> accessRuleIn(Map<String, ByteString> settings) {
    return ACCESS_RULES.stream()
        .filter(name -> !settings.getOrDefault(name, ByteString.EMPTY).isEmpty())
        .findFirst();
  }
}
