package quarry.meta.consensus.latency;

/**
 * The share of its packets that a machine loses. A voter judges itself by the low estimate, and
 * offers to lead with the high one, so that doubt leaves the lead where it is.
 */
public record LossRange(double low, double high) {}
