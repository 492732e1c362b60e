package quarry.meta.bench.report;

/** The kinds of request that are timed apart, each with the p99 that it must keep. */
public enum Op {
  STAT("stats", true, 10),
  SMALL_LIST("small lists", true, 10),
  PAGE("pages of 1,000", true, 50),
  WRITE("writes", false, 25),
  /** Not a request: the time from a write's acknowledgement until Ledgerview shows it. */
  LEDGERVIEW_LAG("Ledgerview lag", false, 1000),
  /** What a workload does beside the mix, such as a list behind a mass delete. */
  SUBJECT("subject", false, Double.POSITIVE_INFINITY);

  final String label;
  final boolean read;
  final double p99LimitMs;

  Op(String label, boolean read, double p99LimitMs) {
    this.label = label;
    this.read = read;
    this.p99LimitMs = p99LimitMs;
  }
}
