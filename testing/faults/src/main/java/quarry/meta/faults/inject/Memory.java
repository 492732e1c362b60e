package quarry.meta.faults.inject;

import java.util.List;
import quarry.meta.server.NodeConfig;

/** A node's memory budget, which decides how it stores and reads its rows. */
enum Memory {
  /** Small write buffers flush often, and only what is flushed leaves the log. */
  USUAL(16 << 10),

  /** A burst of bulk writes exceeds the write buffer, and is ingested as a table file. */
  LEAN(4 << 10),

  /** A listener's pool holds every page. */
  AMPLE(128 << 10),
  /** A listener's pool holds 32 pages, so that reads wait for the disk and evict each other. */
  TINY(128);

  private static final List<Memory> VOTERS = List.of(LEAN, USUAL);
  private static final List<Memory> LISTENERS = List.of(AMPLE, TINY, LEAN);

  final long bytes;

  Memory(long kibibytes) {
    bytes = kibibytes << 10;
  }

  static Memory of(NodeConfig node, boolean large) {
    List<Memory> voters = large ? VOTERS : List.of(USUAL);
    List<Memory> sorts = node.role() == NodeConfig.Role.VOTER ? voters : LISTENERS;
    return inTurn(sorts, node.id());
  }

  /** Gives each choice in turn, by the number that ends a node's id. */
  static <T> T inTurn(List<T> choices, String id) {
    int number = Integer.parseInt(id.substring(id.lastIndexOf('-') + 1));
    return choices.get((number - 1) % choices.size());
  }
}
