package quarry.meta.consensus.check;

/** Whom a node asks in a check. */
public enum CheckRoute {
  /** The voters at once, which takes one round trip. */
  VOTERS,
  /** The parent, a voter; and the others too if it is late, so that its failure costs little. */
  PARENT_THEN_VOTERS,
  PARENT
}
