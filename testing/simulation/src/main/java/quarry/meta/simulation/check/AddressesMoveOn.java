package quarry.meta.simulation.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Member;
import quarry.meta.simulation.world.Violation;

/**
 * No machine returns to an address, so the log must not either. Nodes would find the member again
 * all the same, and hide that the leader had believed an answer from a dead process.
 */
public final class AddressesMoveOn {
  private final Map<String, List<String>> byMember = new HashMap<>();

  public void onCommitted(Entry entry) {
    if (entry.getKind() != Entry.Kind.MEMBERSHIP) {
      return;
    }
    for (Member member : HashChain.membershipOf(entry).getMembersList()) {
      List<String> logged = byMember.computeIfAbsent(member.getId(), _ -> new ArrayList<>());
      if (!logged.contains(member.getAddress())) {
        logged.add(member.getAddress());
      }
      Violation.unless(
          logged.getLast().equals(member.getAddress()),
          "progress",
          () -> "entry " + entry.getIndex() + " moves a member back to " + member.getAddress());
    }
  }
}
