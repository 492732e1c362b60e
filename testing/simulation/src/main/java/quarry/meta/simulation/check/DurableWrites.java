package quarry.meta.simulation.check;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.simulation.world.Violation;

/** P1: nothing is committed, and so acknowledged, until a majority of voters have it on disk. */
final class DurableWrites {
  private static final String NAME = "P1 durable writes";

  private final History history;
  private final Map<Long, Set<String>> holdersByHash = new HashMap<>();

  /** A leader counts by the newest membership in its log, which may be any of these. */
  private final Map<Long, Entry> proposedMemberships = new LinkedHashMap<>();

  DurableWrites(History history) {
    this.history = history;
  }

  void onAppended(Entry entry) {
    if (entry.getKind() == Entry.Kind.MEMBERSHIP && entry.getIndex() > history.lastIndex()) {
      proposedMemberships.put(entry.getHash(), entry);
    }
  }

  void onDurable(String node, Entry entry) {
    if (entry.getIndex() > history.lastIndex()) {
      holdersByHash.computeIfAbsent(entry.getHash(), _ -> new TreeSet<>()).add(node);
    }
  }

  void beforeCommit(Entry entry) {
    Set<String> holders = holdersByHash.getOrDefault(entry.getHash(), Set.of());
    Violation.unless(
        isMajority(history.membership(), holders)
            || proposedMemberships.values().stream()
                .anyMatch(proposed -> isMajority(HashChain.membershipOf(proposed), holders)),
        NAME,
        () -> "entry " + entry.getIndex() + " was committed while on the disks of " + holders);
    proposedMemberships.values().removeIf(proposed -> proposed.getIndex() <= entry.getIndex());
  }

  private static boolean isMajority(Membership membership, Set<String> holders) {
    int lead = 0;
    for (Member member : Memberships.voters(membership)) {
      lead += holders.contains(member.getId()) ? 1 : -1;
    }
    return lead > 0;
  }
}
