package quarry.meta.consensus.check;

/** A check's id, and both clocks from just before its first message was sent. */
record CheckStart(long id, long nanos, long wallMillis) {}
