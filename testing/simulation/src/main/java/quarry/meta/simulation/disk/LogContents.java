package quarry.meta.simulation.disk;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.raft.Recovery;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;

/** A run of entries after a base, in memory or on a disk. */
final class LogContents {
  private Position base = Position.getDefaultInstance();
  private final List<Entry> entries = new ArrayList<>();
  private final List<Entry> memberships = new ArrayList<>();

  /** A running total of bytes, at the base and after each entry. */
  private final List<Long> totals = new ArrayList<>(List.of(0L));

  /** Null from a reset until the log is told. */
  private @Nullable Membership atBase = Membership.getDefaultInstance();

  private long resetIndex;
  private long trimmedIndex;

  LogContents copy() {
    LogContents copy = new LogContents();
    copy.base = base;
    copy.atBase = atBase;
    copy.resetIndex = resetIndex;
    copy.trimmedIndex = trimmedIndex;
    copy.entries.addAll(entries);
    copy.memberships.addAll(memberships);
    copy.totals.clear();
    copy.totals.addAll(totals);
    return copy;
  }

  Position base() {
    return base;
  }

  long lastIndex() {
    return base.getIndex() + entries.size();
  }

  List<Entry> entries() {
    return entries;
  }

  List<Entry> membershipEntries() {
    return List.copyOf(memberships);
  }

  @Nullable Membership membershipAt(long index) {
    for (Entry entry : memberships.reversed()) {
      if (entry.getIndex() <= index) {
        return HashChain.membershipOf(entry);
      }
    }
    return atBase;
  }

  void noteMembership(Membership membership) {
    atBase = atBase == null ? membership : atBase;
  }

  Entry get(long index) {
    return entries.get(countUpTo(index) - 1);
  }

  Position positionAt(long index) {
    return index == base.getIndex() ? base : HashChain.positionOf(get(index));
  }

  long bytesUpTo(long index) {
    return totals.get(Math.clamp(index - base.getIndex(), 0, entries.size())) - totals.getFirst();
  }

  void append(Entry entry) {
    if (entry.getIndex() != lastIndex() + 1) {
      throw new IllegalArgumentException(entry.getIndex() + " does not follow " + lastIndex());
    }
    entries.add(entry);
    if (entry.getKind() == Entry.Kind.MEMBERSHIP) {
      memberships.add(entry);
    }
    totals.add(totals.getLast() + entry.getSerializedSize());
  }

  void truncateAfter(long index) {
    memberships.removeIf(entry -> entry.getIndex() > index);
    entries.subList(countUpTo(index), entries.size()).clear();
    totals.subList(countUpTo(index) + 1, totals.size()).clear();
  }

  void dropUpTo(long index) {
    atBase = membershipAt(index);
    memberships.removeIf(entry -> entry.getIndex() <= index);
    Position newBase = positionAt(index);
    entries.subList(0, countUpTo(index)).clear();
    totals.subList(0, countUpTo(index)).clear();
    base = newBase;
  }

  void recordTrim(long index) {
    trimmedIndex = index;
  }

  boolean isKeptBeside(long storeIndex) {
    long baseIndex = base.getIndex();
    return Recovery.keepsLog(baseIndex, baseIndex == resetIndex, trimmedIndex, storeIndex);
  }

  void reset(Position newBase) {
    resetIndex = newBase.getIndex();
    atBase = null;
    entries.clear();
    memberships.clear();
    totals.subList(1, totals.size()).clear();
    base = newBase;
  }

  private int countUpTo(long index) {
    return Math.toIntExact(index - base.getIndex());
  }
}
