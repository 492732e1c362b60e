package quarry.meta.faults.inject;

import java.util.List;
import quarry.meta.server.NodeConfig;

/** A node's memory budget, which decides how it stores and reads its rows. */
enum Memory {
  /** Small write buffers flush often, and only what is flushed leaves the log. */
  USUAL(16),

  /** A burst of bulk writes exceeds the write buffer, and is ingested as a table file. */
  LEAN(4),

  /** A listener's pool holds every page. With the others, large runs read from the disk. */
  AMPLE(128);

  private static final List<Memory> VOTERS = List.of(LEAN, USUAL);
  private static final List<Memory> LISTENERS = List.of(AMPLE, LEAN, USUAL);

  final long bytes;

  Memory(long mebibytes) {
    bytes = mebibytes << 20;
  }

  /** Gives each sort in turn, by the number that ends the node's id. */
  static Memory mixed(NodeConfig node) {
    List<Memory> sorts = node.role() == NodeConfig.Role.VOTER ? VOTERS : LISTENERS;
    int number = Integer.parseInt(node.id().substring(node.id().lastIndexOf('-') + 1));
    return sorts.get((number - 1) % sorts.size());
  }
}
