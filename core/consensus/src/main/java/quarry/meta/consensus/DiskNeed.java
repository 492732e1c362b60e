package quarry.meta.consensus;

/** How badly a node needs the room that its checkpoints keep. Each includes those before it. */
public enum DiskNeed {
  /** It drops those whose receivers stand still. */
  NEAR_RESERVE,
  /** Also those that a listener is slow to copy. Each time, that listener gets twice as long. */
  AT_RESERVE,
  /** No listener gets longer than it did at first, or the node itself would fail. */
  FILLING
}
