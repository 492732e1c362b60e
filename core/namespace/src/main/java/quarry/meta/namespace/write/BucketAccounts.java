package quarry.meta.namespace.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Amount;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.codec.BucketUsage;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.protocol.Feature;

/**
 * Keeps each bucket's totals in step with the decided writes, and holds those to its quotas. One
 * thread decides, so the totals are exact without a lock. They are logged once for each entry and
 * bucket, as the entry closes. For the pipeline's thread.
 */
final class BucketAccounts {
  /**
   * Each takes about 300 bytes. With more, all are forgotten, and each is read again when it is
   * next needed.
   */
  private static final int MAX_ACCOUNTS = 131_072;

  private final PipelineHost host;
  private final PendingRows pending;
  private final UncountedChanges uncounted;
  private final Map<ByteString, BucketAccount> accounts = new HashMap<>();
  private final List<BucketAccount> unlogged = new ArrayList<>();

  /** Spares a write's later rows the lookup. */
  private @Nullable BucketAccount latest;

  /** Whether totals are kept. It changes only between decisions. */
  private boolean isOn;

  BucketAccounts(PipelineHost host, PendingRows pending, UncountedChanges uncounted) {
    this.host = host;
    this.pending = pending;
    this.uncounted = uncounted;
  }

  /** Must not be called between a write's {@link #admit} and its effects. */
  boolean turnOnIfDue() {
    isOn = isOn || Feature.BUCKET_USAGE.isOnAt(host.formatLevel());
    return isOn;
  }

  /** See {@link Transaction#usage}. */
  BucketUsage usage(ByteString bucket, Transaction txn) {
    BucketAccount account = accounts.get(bucket);
    return BucketUsage.decode(
        bucket,
        account == null || !account.isUnlogged
            ? txn.get(BucketUsage.key(bucket))
            : account.usage.encode());
  }

  /**
   * Reads the accounts that a write's changes need, and returns whether their quotas allow them.
   * The rows that will hold the new totals are added to the footprint.
   */
  boolean admit(List<Effect> changes, Transaction txn, Footprint footprint) {
    if (!turnOnIfDue()) {
      return true;
    }
    Map<BucketAccount, Amount> limited = null;
    BucketAccount previous = null;
    for (int i = 0; i < changes.size(); i++) {
      Effect change = changes.get(i);
      if (change.key().kind().codec() instanceof RowCodec.Counted codec) {
        BucketAccount account = find(change.key());
        if (account == null) {
          load(changes, txn);
          account = requireNonNull(find(change.key()));
        }
        if (!account.equals(previous)) {
          footprint.addWeight(account.weight());
          previous = account;
        }
        if (account.isMarked) {
          footprint.noteSharing();
        }
        if (account.hasQuota()) {
          limited = limited == null ? new HashMap<>() : limited;
          limited
              .computeIfAbsent(account, _ -> new Amount())
              .addChange(codec, change.before(), change.after());
        }
      } else if (change.key().kind() == RowKind.OBJECT_MODEL_MARK) {
        footprint.noteSharing();
      }
    }
    return limited == null
        || limited.entrySet().stream().allMatch(each -> each.getKey().admits(each.getValue()));
  }

  /** Returns the account of a row's bucket, which {@link #admit} has just read. */
  BucketAccount of(RowKey key) {
    return requireNonNull(find(key));
  }

  /** Must see every effect that is decided, after {@link #admit} has seen its write. */
  void onDecided(Effect effect, Draft draft) {
    if (!isOn) {
      return;
    }
    RowKind kind = effect.key().kind();
    if (kind.codec() instanceof RowCodec.Counted codec) {
      count(codec, effect, draft);
    } else if (kind == RowKind.BUCKET
        || kind == RowKind.BUCKET_CONFIG
        || kind == RowKind.OBJECT_MODEL_MARK
        || kind == RowKind.BUCKET_USAGE) {
      onBucketChanged(Keys.bucketOf(effect.key().bytes()), kind, effect.after());
    }
  }

  /** Logs the totals that the entry has changed. */
  void closeEntry(Draft draft) {
    // The log stores each key as its difference from the one before.
    unlogged.sort(Comparator.comparing(account -> account.row));
    for (BucketAccount account : unlogged) {
      if (account.isUnlogged) {
        account.isUnlogged = false;
        byte[] value = account.usage.encode();
        // Most renames, and overwrites of the same size, leave it as it was.
        if (!Arrays.equals(value, account.logged)) {
          account.logged = value;
          pending.add(draft.add(new Effect(account.row, null, value)));
        }
      }
    }
    unlogged.clear();
    if (accounts.size() > MAX_ACCOUNTS) {
      accounts.clear();
      latest = null;
    }
  }

  private void count(RowCodec.Counted codec, Effect effect, Draft draft) {
    BucketAccount account = requireNonNull(find(effect.key()));
    if (!account.usage.covers(effect.key())) {
      uncounted.add(draft.number(), codec, effect);
      return;
    }
    account.usage.totals().addChange(codec, effect.before(), effect.after());
    if (!account.isUnlogged) {
      account.isUnlogged = true;
      unlogged.add(account);
      draft.reserveWeight(account.weight());
    }
  }

  private void onBucketChanged(ByteString bucket, RowKind kind, byte @Nullable [] value) {
    if (kind == RowKind.BUCKET && value != null) {
      accounts.put(bucket, new BucketAccount(bucket, BucketUsage.decode(bucket, null)));
      latest = null;
    }
    BucketAccount account = accounts.get(bucket);
    if (account == null) {
      return;
    } else if (kind == RowKind.BUCKET_CONFIG) {
      account.configure(value);
    } else if (kind == RowKind.OBJECT_MODEL_MARK) {
      account.isMarked = value != null;
    } else if (kind == RowKind.BUCKET_USAGE) {
      account.usage = BucketUsage.decode(bucket, value);
      account.logged = value;
      account.isUnlogged = false;
    } else if (value == null) {
      account.isUnlogged = false;
      accounts.remove(bucket);
      latest = null;
    }
  }

  private @Nullable BucketAccount find(RowKey key) {
    if (latest == null || !latest.owns(key.bytes())) {
      latest = accounts.get(Keys.bucketOf(key.bytes()));
    }
    return latest;
  }

  /** Reads all that are missing in one round. */
  private void load(List<Effect> changes, Transaction txn) {
    List<ByteString> missing =
        changes.stream()
            .filter(change -> change.key().kind().codec() instanceof RowCodec.Counted)
            .map(change -> Keys.bucketOf(change.key().bytes()))
            .distinct()
            .filter(bucket -> !accounts.containsKey(bucket))
            .toList();
    txn.load(
        missing.stream()
            .flatMap(
                bucket ->
                    Stream.of(
                        BucketUsage.key(bucket),
                        BucketConfigs.key(bucket),
                        BlobRows.markKey(bucket)))
            .toList());
    for (ByteString bucket : missing) {
      BucketAccount account = new BucketAccount(bucket, usage(bucket, txn));
      account.configure(txn.get(BucketConfigs.key(bucket)));
      account.isMarked = txn.get(BlobRows.markKey(bucket)) != null;
      accounts.put(bucket, account);
    }
  }
}
