package quarry.meta.consensus.catchup;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import quarry.meta.consensus.wire.CopyInfo;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * Lines up the listeners that fill at one time, so that each receives one copy and sends one. A
 * listener's id decides its chain, and its ticket decides its turn there. Each finds the member
 * ahead of it in the directory, so all links form at once. A listener waits only for a member that
 * is ahead of it, so no waits can form a loop.
 */
final class Chains {
  /** More chains are shorter, but each takes a place at a node that has the whole store. */
  private static final int COUNT = 4;

  /** A listener asks so many members ahead of it, in case the nearest have died. */
  private static final int CANDIDATES = 3;

  private static final Comparator<NodeInfo> BY_TURN = Comparator.comparing(Turn::of);

  /** A listener's place in the order. Listeners that start together may draw the same ticket. */
  record Turn(long ticket, String id) implements Comparable<Turn> {
    static Turn of(NodeInfo node) {
      return new Turn(node.getCopy().getTicket(), node.getId());
    }

    boolean isAheadOf(Turn other) {
      return ticket > 0 && compareTo(other) < 0;
    }

    @Override
    public int compareTo(Turn other) {
      return ticket == other.ticket ? id.compareTo(other.id) : Long.compare(ticket, other.ticket);
    }
  }

  private Chains() {}

  /** Returns a ticket behind all that the directory shows. */
  static long lastTicket(List<NodeInfo> directory) {
    return 1 + directory.stream().mapToLong(node -> node.getCopy().getTicket()).max().orElse(0);
  }

  /**
   * Returns the members that a listener should copy from, the nearest first. There are none for the
   * head of a chain, or if whole copies can feed every listener that is waiting.
   */
  static List<NodeInfo> ahead(List<NodeInfo> others, String id, CopyInfo own, long atLeastIndex) {
    Turn turn = new Turn(own.getTicket(), id);
    List<NodeInfo> earlier = earlier(others, turn).toList();
    long passing =
        earlier.stream()
            .map(NodeInfo::getCopy)
            .filter(copy -> copy.getCheckpointId() != 0)
            .mapToLong(CopyInfo::getIndex)
            .max()
            .orElse(Long.MAX_VALUE);
    List<NodeInfo> nearest =
        nearest(
            earlier.stream()
                .filter(node -> willSuit(node.getCopy(), passing, atLeastIndex))
                .toList(),
            turn);
    return isCrowded(others) || nearest.stream().anyMatch(node -> hasSameCheckpoint(node, own))
        ? nearest
        : List.of();
  }

  /**
   * Returns the few of these nodes that are just ahead in a listener's chain, the nearest first.
   */
  static List<NodeInfo> nearest(List<NodeInfo> nodes, Turn turn) {
    return earlier(nodes, turn).sorted(BY_TURN.reversed()).limit(CANDIDATES).toList();
  }

  private static Stream<NodeInfo> earlier(List<NodeInfo> nodes, Turn turn) {
    int chain = chainOf(turn.id());
    return nodes.stream()
        .filter(node -> Turn.of(node).isAheadOf(turn) && chainOf(node.getId()) == chain);
  }

  static boolean hasSameCheckpoint(NodeInfo node, CopyInfo own) {
    return own.getCheckpointId() != 0 && node.getCopy().getCheckpointId() == own.getCheckpointId();
  }

  /**
   * Returns the rate of a copy that nothing holds up, or 0 if that is unknown. One slow member
   * slows all behind it, so this is among the best rates. It leaves out the very best, which the
   * first members get from larger machines.
   */
  static long usualBytesPerSecond(List<NodeInfo> directory) {
    long[] rates =
        directory.stream()
            .mapToLong(node -> node.getCopy().getBytesPerSecond())
            .filter(rate -> rate > 0)
            .sorted()
            .toArray();
    return rates.length == 0 ? 0 : rates[Math.max(rates.length / 2, rates.length - 1 - 3 * COUNT)];
  }

  /** The listeners for which the passing checkpoint is too old form a chain of their own. */
  private static boolean willSuit(CopyInfo theirs, long passingIndex, long atLeastIndex) {
    return theirs.getCheckpointId() != 0
        ? theirs.getIndex() >= atLeastIndex
        : (theirs.getIndex() <= passingIndex) == (atLeastIndex <= passingIndex);
  }

  private static boolean isCrowded(List<NodeInfo> others) {
    List<CopyInfo> members =
        others.stream().map(NodeInfo::getCopy).filter(copy -> copy.getTicket() > 0).toList();
    long waiting = members.stream().filter(copy -> copy.getCheckpointId() == 0).count();
    long free =
        others.stream()
            .filter(node -> node.getRole() == NodeInfo.Role.LISTENER && !node.getCatchingUp())
            .filter(SourcePicker::isOffering)
            .count();
    return members.size() >= CatchUpLimits.LISTENER_PLACES && waiting >= free;
  }

  private static int chainOf(String id) {
    return Math.floorMod(Hashing.xxh3_64().hashCharsToLong(id), COUNT);
  }
}
