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
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.codec.BucketUsage;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.protocol.Feature;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.BucketConfig;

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

  /** Four varints and a key. */
  private static final int MAX_USAGE_BYTES = 40 + 2 + Limits.BUCKET_BYTES + Limits.KEY_BYTES;

  private static final int COUNTED_USAGE_BYTES = 40;

  /** A bucket after every decision so far. */
  private static final class Account {
    final RowKey row;
    BucketUsage usage;
    long quotaBytes = Limits.NO_QUOTA;
    long quotaObjects = Limits.NO_QUOTA;

    /** Whether the open entry has changed the totals. */
    boolean isUnlogged;

    /** The row as it was last logged, if that is known. */
    byte @Nullable [] logged;

    Account(ByteString bucket, BucketUsage usage) {
      this.row = BucketUsage.key(bucket);
      this.usage = usage;
    }

    void configure(byte @Nullable [] value) {
      BucketConfig config = BucketConfigs.decode(value);
      quotaBytes = config.hasQuotaBytes() ? config.getQuotaBytes() : Limits.NO_QUOTA;
      quotaObjects = config.hasQuotaObjects() ? config.getQuotaObjects() : Limits.NO_QUOTA;
    }

    boolean hasQuota() {
      return quotaBytes != Limits.NO_QUOTA || quotaObjects != Limits.NO_QUOTA;
    }

    /** Only a figure that grows is held to its quota. */
    boolean admits(Amount change) {
      Amount after = new Amount();
      after.add(usage.totals());
      after.add(change);
      return !(quotaBytes != Limits.NO_QUOTA
              && change.hasMoreBytesThan(0)
              && after.hasMoreBytesThan(quotaBytes))
          && !(quotaObjects != Limits.NO_QUOTA
              && change.hasMoreObjectsThan(0)
              && after.hasMoreObjectsThan(quotaObjects));
    }

    /** Whether a key that goes on after its bucket's name is of this bucket. */
    boolean owns(byte[] key) {
      byte[] own = row.bytes();
      return key.length > own.length
          && key[own.length] == 0
          && Arrays.equals(own, 1, own.length, key, 1, own.length);
    }

    int weight() {
      return Effect.weight(row, usage.isCounted() ? COUNTED_USAGE_BYTES : MAX_USAGE_BYTES);
    }
  }

  private final PipelineHost host;
  private final PendingRows pending;
  private final UncountedChanges uncounted;
  private final Map<ByteString, Account> accounts = new HashMap<>();
  private final List<Account> unlogged = new ArrayList<>();

  /** Spares a write's later rows the lookup. */
  private @Nullable Account latest;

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
    Account account = accounts.get(bucket);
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
    Map<Account, Amount> limited = null;
    Account previous = null;
    for (int i = 0; i < changes.size(); i++) {
      Effect change = changes.get(i);
      if (change.key().kind().codec() instanceof RowCodec.Counted codec) {
        Account account = find(change.key());
        if (account == null) {
          load(changes, txn);
          account = requireNonNull(find(change.key()));
        }
        if (!account.equals(previous)) {
          footprint.addWeight(account.weight());
          previous = account;
        }
        if (account.hasQuota()) {
          limited = limited == null ? new HashMap<>() : limited;
          limited
              .computeIfAbsent(account, _ -> new Amount())
              .addChange(codec, change.before(), change.after());
        }
      }
    }
    return limited == null
        || limited.entrySet().stream().allMatch(each -> each.getKey().admits(each.getValue()));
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
        || kind == RowKind.BUCKET_USAGE) {
      onBucketChanged(Keys.bucketOf(effect.key().bytes()), kind, effect.after());
    }
  }

  /** Logs the totals that the entry has changed. */
  void closeEntry(Draft draft) {
    // The log stores each key as its difference from the one before.
    unlogged.sort(Comparator.comparing(account -> account.row));
    for (Account account : unlogged) {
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
    Account account = requireNonNull(find(effect.key()));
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
      accounts.put(bucket, new Account(bucket, BucketUsage.decode(bucket, null)));
      latest = null;
    }
    Account account = accounts.get(bucket);
    if (account == null) {
      return;
    } else if (kind == RowKind.BUCKET_CONFIG) {
      account.configure(value);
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

  private @Nullable Account find(RowKey key) {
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
            .flatMap(bucket -> Stream.of(BucketUsage.key(bucket), BucketConfigs.key(bucket)))
            .toList());
    for (ByteString bucket : missing) {
      Account account = new Account(bucket, usage(bucket, txn));
      account.configure(txn.get(BucketConfigs.key(bucket)));
      accounts.put(bucket, account);
    }
  }
}
