package quarry.meta.consensus.history;

import static quarry.meta.protocol.LogPosition.UNKNOWN;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;

/**
 * The outline of consecutive entries that a node once logged, and the proof of how far they are in
 * a committed log. What the node knew of their commit proves nothing: the voters may have gone back
 * to old disks since. Nor does a reader's cursor, which may itself be in a lost branch.
 *
 * <p>A leader names its own start in a membership before it logs any write. So one process wrote
 * all of an era but its barrier, and two logs that both have such an entry of the same era at an
 * index agree up to there. A barrier is no evidence, since each branch can elect a leader for the
 * same term under the same membership.
 *
 * @param membership the one in force at the base, or null if that is unknown
 * @param eraStarts the entries that begin an era
 */
public record Stretch(
    Position base, @Nullable Membership membership, List<Entry> eraStarts, Position last) {
  /** The part of an era that lies in the stretch, or at its base. */
  private record Era(long fingerprint, long firstIndex, Entry.Kind firstKind, long lastIndex) {}

  /** A stretch with no entries. */
  public static Stretch after(Position base, @Nullable Membership membership) {
    return new Stretch(
        base, base.getIndex() == 0 ? Membership.getDefaultInstance() : membership, List.of(), base);
  }

  /** Adds the entry that follows the last. */
  public Stretch with(Entry next) {
    boolean beginsEra = next.getTerm() != last.getTerm() || isMembership(next);
    return new Stretch(
        base,
        membership,
        beginsEra ? concat(eraStarts, List.of(next)) : eraStarts,
        HashChain.positionOf(next));
  }

  /** Adds a stretch whose base is this one's last entry. */
  public Stretch with(Stretch next) {
    return new Stretch(
        base,
        knowsLastEra() ? membership : next.membership,
        concat(eraStarts, next.eraStarts),
        next.last);
  }

  /** Whether it can tell the membership at its end. */
  public boolean knowsLastEra() {
    return membership != null || eraStarts.stream().anyMatch(Stretch::isMembership);
  }

  /**
   * The last of its entries that the log with these eras is proved to have, or 0.
   *
   * @param eraOfHash the era of its base or of an entry, if that was learnt without a membership
   */
  public long provenThrough(LongUnaryOperator eraAt, LongUnaryOperator eraOfHash) {
    long proven = 0;
    for (Era era : eras(eraOfHash)) {
      long shared = lastSharedIndex(era, eraAt);
      if (shared == 0) {
        continue;
      }
      boolean isSameEntry =
          shared > era.firstIndex
              // Unless the other log has its barrier here, both have a write.
              ? eraAt.applyAsLong(shared - 1) == era.fingerprint
              // A barrier is made of nothing but its term and the entry before it.
              : era.firstKind == Entry.Kind.MEMBERSHIP
                  || (era.firstKind == Entry.Kind.BARRIER && proven == shared - 1);
      proven = isSameEntry ? shared : proven;
    }
    return proven;
  }

  /** Whether that log is known to lack its last entry, and so all that may follow. */
  public boolean endsOutside(LongUnaryOperator eraAt, LongUnaryOperator eraOfHash) {
    long own = eras(eraOfHash).getLast().fingerprint;
    long theirs = eraAt.applyAsLong(last.getIndex());
    return own != UNKNOWN && theirs != UNKNOWN && own != theirs;
  }

  /** Zero if there is none, or the other log's era begins later and ends sooner. */
  private static long lastSharedIndex(Era era, LongUnaryOperator eraAt) {
    if (era.fingerprint == UNKNOWN) {
      return 0;
    } else if (eraAt.applyAsLong(era.lastIndex) == era.fingerprint) {
      return era.lastIndex;
    } else if (eraAt.applyAsLong(era.firstIndex) != era.fingerprint) {
      return 0;
    }
    long shared = era.firstIndex;
    for (long other = era.lastIndex; other - shared > 1; ) {
      long middle = (shared + other) >>> 1;
      if (eraAt.applyAsLong(middle) == era.fingerprint) {
        shared = middle;
      } else {
        other = middle;
      }
    }
    return shared;
  }

  private List<Era> eras(LongUnaryOperator eraOfHash) {
    List<Era> eras = new ArrayList<>();
    Membership inForce = membership;
    // The base's kind is unknown. As a write it proves nothing by itself.
    Entry first =
        Entry.newBuilder()
            .setIndex(base.getIndex())
            .setTerm(base.getTerm())
            .setHash(base.getHash())
            .build();
    for (Entry next : eraStarts) {
      eras.add(era(first, inForce, next.getIndex() - 1, eraOfHash));
      inForce = isMembership(next) ? HashChain.membershipOf(next) : inForce;
      first = next;
    }
    eras.add(era(first, inForce, last.getIndex(), eraOfHash));
    return eras;
  }

  private static Era era(
      Entry first, @Nullable Membership inForce, long lastIndex, LongUnaryOperator eraOfHash) {
    long fingerprint =
        inForce == null
            ? eraOfHash.applyAsLong(first.getHash())
            : EraRecorder.fingerprint(first.getTerm(), inForce);
    return new Era(fingerprint, first.getIndex(), first.getKind(), lastIndex);
  }

  private static boolean isMembership(Entry entry) {
    return entry.getKind() == Entry.Kind.MEMBERSHIP;
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
