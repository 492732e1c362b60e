package quarry.meta.ledgerview;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What periods must hold, worked out from the clients' writes with none of the mirror's code: each
 * version of an object has a lifetime, and owes its size times the part of that in the period.
 */
final class BillModel {
  /** The writes of one entry, as the clients sent them. */
  record Written(long index, long timeMs, Map<String, String> owners, List<FakeCluster.Op> ops) {}

  private record Version(FakeCluster.Op put, long fromMs) {}

  private BillModel() {}

  /** By "bucket|class". The log's time must not have gone back. */
  static Map<String, BigInteger> byteMs(List<Written> log, long startMs, long endMs) {
    Map<String, BigInteger> sums = new TreeMap<>();
    Map<List<String>, Version> live = new HashMap<>();
    for (Written entry : log) {
      for (FakeCluster.Op op : entry.ops) {
        List<String> name = List.of(op.bucket(), op.key());
        Version ended =
            op.size() < 0 ? live.remove(name) : live.put(name, new Version(op, entry.timeMs));
        if (ended != null) {
          charge(sums, ended, startMs, Math.min(endMs, entry.timeMs));
        }
      }
    }
    live.values().forEach(version -> charge(sums, version, startMs, endMs));
    return sums;
  }

  /** By "bucket|class|owner": what the bucket owes for each stretch in which it had that owner. */
  static Map<String, BigInteger> byteMsByOwner(List<Written> log, long startMs, long endMs) {
    Map<String, BigInteger> sums = new TreeMap<>();
    Map<String, String> owners = new HashMap<>();
    long fromMs = startMs;
    for (Written entry : log) {
      if (!entry.owners.isEmpty() && entry.timeMs < endMs) {
        chargeOwners(sums, owners, log, fromMs, entry.timeMs);
        fromMs = Math.max(fromMs, entry.timeMs);
        owners.putAll(entry.owners);
      }
    }
    chargeOwners(sums, owners, log, fromMs, endMs);
    return sums;
  }

  private static void chargeOwners(
      Map<String, BigInteger> sums,
      Map<String, String> owners,
      List<Written> log,
      long fromMs,
      long toMs) {
    if (toMs <= fromMs || owners.isEmpty()) {
      return;
    }
    byteMs(log, fromMs, toMs)
        .forEach(
            (account, sum) -> {
              String owner = owners.getOrDefault(account.substring(0, account.indexOf('|')), "");
              if (!owner.isEmpty() && sum.signum() != 0) {
                sums.merge(account + "|" + owner, sum, BigInteger::add);
              }
            });
  }

  private static void charge(Map<String, BigInteger> sums, Version held, long fromMs, long toMs) {
    long heldMs = toMs - Math.max(fromMs, held.fromMs);
    String tier = held.put.storageClass().isEmpty() ? "STANDARD" : held.put.storageClass();
    if (heldMs > 0) {
      BigInteger owed = BigInteger.valueOf(held.put.size()).multiply(BigInteger.valueOf(heldMs));
      sums.merge(held.put.bucket() + "|" + tier, owed, BigInteger::add);
    }
  }
}
