package quarry.meta.consensus.check;

/**
 * A check's id, and both clocks and the applied index from just before its first message was sent.
 */
record CheckStart(long id, long nanos, long wallMillis, long appliedIndex) {}
