package quarry.meta.namespace.state;

import quarry.meta.namespace.codec.Totals;

/** The totals, sessions and settings from which a new leader starts to decide. */
public record EpochStart(Totals totals, SessionTable sessions, Settings settings) {}
