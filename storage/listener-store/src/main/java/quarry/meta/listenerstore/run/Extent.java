package quarry.meta.listenerstore.run;

/** Consecutive pages of a run. */
public record Extent(Run run, int first, int count) {}
