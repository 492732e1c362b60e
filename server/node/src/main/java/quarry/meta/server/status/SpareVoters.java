package quarry.meta.server.status;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import quarry.meta.protocol.wire.VoterStatus;

/**
 * Counts how many more voters may fail before writes stop.
 *
 * <p>The invariant: whichever of them fail, the leader included, a majority is left whose members
 * all hear each other. The count may be too low, and is never too high.
 */
final class SpareVoters {
  private SpareVoters() {}

  /** Takes the voters as the leader sees them. */
  static int among(List<VoterStatus> all) {
    List<VoterStatus> members = all.stream().filter(voter -> !voter.getJoining()).toList();
    List<VoterStatus> connected = new ArrayList<>(members);
    connected.removeIf(voter -> !voter.getReachable() || !voter.getVerified());
    while (connected.stream().anyMatch(voter -> cuts(voter, connected) > 0)) {
      connected.remove(
          Collections.max(connected, Comparator.comparingLong(voter -> cuts(voter, connected))));
    }
    return Math.max(0, connected.size() - (members.size() / 2 + 1));
  }

  private static long cuts(VoterStatus voter, List<VoterStatus> others) {
    return others.stream()
        .filter(
            other ->
                voter.getUnheardList().contains(other.getId())
                    || other.getUnheardList().contains(voter.getId()))
        .count();
  }
}
