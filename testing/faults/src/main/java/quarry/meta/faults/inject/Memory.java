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
  TINY(128),

  /** A listener's pool holds its share of a large store among four, but not among two. */
  SHARE(20 << 10),

  /** It also holds its share within a zone of two. */
  ZONE_SHARE(32 << 10);

  private static final List<Memory> VOTERS = List.of(LEAN, USUAL);
  private static final List<Memory> LISTENERS = List.of(AMPLE, TINY, LEAN);

  final long bytes;

  Memory(long kibibytes) {
    bytes = kibibytes << 10;
  }

  static Memory of(NodeConfig node, Rig.Shape shape) {
    List<Memory> voters = shape.large() ? VOTERS : List.of(USUAL);
    List<Memory> listeners = shape.ranges() ? List.of(SHARE, ZONE_SHARE) : LISTENERS;
    List<Memory> sorts = node.role() == NodeConfig.Role.VOTER ? voters : listeners;
    return inTurn(sorts, node.id());
  }

  /** Gives each choice in turn, by the number that ends a node's id. */
  static <T> T inTurn(List<T> choices, String id) {
    int number = Integer.parseInt(id.substring(id.lastIndexOf('-') + 1));
    return choices.get((number - 1) % choices.size());
  }
}
