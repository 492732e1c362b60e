package quarry.meta.server.net;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;

/**
 * Admits one process of each voter at a time. A second, on a copy of the folder, would take turns
 * with the first, and each turn is a disk that forgets. The first keeps its place for as long as it
 * is heard. Thread-safe.
 */
final class VoterProcesses {
  private record Admitted(long processId, String address, Set<Channel> channels) {}

  private final Map<String, Admitted> byVoter = new HashMap<>();

  /** For each voter, the last process of another history. Its later links take no place either. */
  private final Map<String, Long> dismissed = new HashMap<>();

  /** Returns why a voter's connection is refused, or null. */
  synchronized @Nullable String admit(Peer voter, long processId, Channel channel) {
    if (Long.valueOf(processId).equals(dismissed.get(voter.id()))) {
      return null;
    }
    Admitted present = byVoter.get(voter.id());
    if (present == null || present.processId() != processId) {
      List<Channel> former = present == null ? List.of() : List.copyOf(present.channels());
      if (present != null && former.stream().anyMatch(Keepalive::isHeard)) {
        return "%s is already running at %s; a voter must run as one process"
            .formatted(voter.id(), present.address());
      }
      // It may only be paused, and must not come back on these.
      former.forEach(Channel::close);
      present = new Admitted(processId, voter.address(), new HashSet<>());
      byVoter.put(voter.id(), present);
    }
    present.channels().add(channel);
    channel.closeFuture().addListener(_ -> forget(voter.id(), channel));
    return null;
  }

  /** Frees the place of a process of another history, whose voters may have the same ids. */
  synchronized void dismiss(Peer voter, @Nullable Channel channel) {
    Admitted present = byVoter.get(voter.id());
    if (present != null && present.channels().contains(channel)) {
      byVoter.remove(voter.id());
      dismissed.put(voter.id(), present.processId());
    }
  }

  private synchronized void forget(String voterId, Channel channel) {
    Admitted present = byVoter.get(voterId);
    if (present != null && present.channels().remove(channel) && present.channels().isEmpty()) {
      byVoter.remove(voterId);
    }
  }
}
