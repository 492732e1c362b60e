package peers.harness;

/** What a run reports. It prints each as a line, which {@link Compare} reads back. */
enum Score {
  READS_WITHIN_10_MS("reads/s at p99 <= 10 ms"),
  READS_WITHIN_12_MS("reads/s at p99 <= 12 ms"),
  PEAK_READS("peak reads/s"),
  READS_PER_CPU_SECOND("reads per replica CPU-second"),
  PEAK_WRITES("peak writes/s"),
  WRITE_GAP_MS("write gap, ms"),
  READ_GAP_MS("read gap, ms"),
  ELECTIONS_UNDER_LOAD("elections under load"),
  WRONG_OR_STALE("wrong or stale answers");

  static final String MARK = "SCORE ";

  final String label;

  Score(String label) {
    this.label = label;
  }

  void print(double value) {
    System.out.println(MARK + name() + " " + Math.round(value));
  }
}
