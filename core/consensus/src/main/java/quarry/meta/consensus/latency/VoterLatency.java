package quarry.meta.consensus.latency;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * How long a voter takes over the parts of a leader's work, in nanoseconds.
 *
 * @param network a round trip to enough other voters for a majority
 * @param sync from logging an entry until it is on disk
 * @param apply from an entry's commit until it is applied
 * @param decide only on a leader: how long writes wait for the rows that they are decided on
 */
public record VoterLatency(long network, long sync, long apply, long decide) {
  /** Below this, a difference is within what healthy machines show, and not worth a move. */
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(10);

  /** Whether one time is so much longer than another that neither noise nor load explains it. */
  public static boolean isClearlyLonger(long nanos, long otherNanos) {
    return nanos > 2 * otherNanos + MARGIN_NANOS;
  }

  /** Writes wait for neither the leader's sync nor its apply until those fall well behind. */
  long cost() {
    return network + decide + (sync + apply) / 4;
  }

  String describe() {
    return "%d ms to reach a majority, %d to sync, %d to apply and %d to decide"
        .formatted(millis(network), millis(sync), millis(apply), millis(decide));
  }

  /** Says in which parts this is clearly slower than most of the voters; empty if in none. */
  public String slowParts(Collection<VoterLatency> all) {
    List<String> parts = new ArrayList<>();
    addIfSlow(parts, "reach a majority (network or processor)", VoterLatency::network, all);
    addIfSlow(parts, "sync its log (disk)", VoterLatency::sync, all);
    addIfSlow(parts, "apply an entry (disk or processor)", VoterLatency::apply, all);
    addIfSlow(parts, "decide a write (disk)", VoterLatency::decide, all);
    return String.join(", and ", parts);
  }

  private void addIfSlow(
      List<String> parts,
      String work,
      ToLongFunction<VoterLatency> part,
      Collection<VoterLatency> all) {
    long[] sorted = all.stream().mapToLong(part).sorted().toArray();
    long own = part.applyAsLong(this);
    if (isClearlyLonger(own, sorted[(sorted.length - 1) / 2])) {
      parts.add(millis(own) + " ms to " + work);
    }
  }

  private static long millis(long nanos) {
    return NANOSECONDS.toMillis(nanos);
  }
}
