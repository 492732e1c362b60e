package quarry.meta.bench.load;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import quarry.meta.bench.data.Layout;

/** The shapes of traffic that can be run. All but the first three stress one thing. */
public enum Workload {
  MIX(Layout.LAKE, Skew.ZIPF, ReadMix.PUBLIC),
  ENGINES(Layout.TABLES, Skew.RECENT, ReadMix.ENGINES),
  ICEBERG(Layout.HASHED, Skew.HALF_UNIFORM, ReadMix.PUBLIC),
  FLAT(Layout.FLAT, Skew.UNIFORM, ReadMix.WITHOUT_SUBDIRECTORIES),
  HOT_KEY(Layout.LAKE, Skew.ONE_KEY, ReadMix.STATS),
  HERD(Layout.LAKE, Skew.ONE_KEY, ReadMix.ONE_DIRECTORY),
  LONG_KEYS(Layout.LONG, Skew.ZIPF, ReadMix.WITHOUT_SUBDIRECTORIES),
  WIDE_DIRECTORY(Layout.WIDE, Skew.UNIFORM, ReadMix.SUBDIRECTORIES),
  BATCHES(BatchWrites::new),
  MASS_DELETE(traffic -> new MassDelete(traffic, false)),
  RANDOM_DELETE(traffic -> new MassDelete(traffic, true)),
  JOB_COMMITS(JobCommits::new),
  COLD_WRITES(Layout.LAKE, Skew.UNIFORM, ReadMix.PUBLIC),
  OVERLOAD(Layout.LAKE, Skew.ZIPF, ReadMix.PUBLIC),
  MANY_CONNECTIONS(ManyConnections::new),
  GREEDY(GreedyClient::new),
  SINGLE_CALLER(SingleCaller::new),
  JSON(JsonCallers::new);

  /** Which keys are popular. */
  enum Skew {
    ZIPF,
    /** As Zipf, but half of the stats ignore popularity. */
    HALF_UNIFORM,
    /** Within a table, a file's chance falls in proportion to its age. */
    RECENT,
    UNIFORM,
    ONE_KEY
  }

  private static final int LONG_KEY_COST = 3;

  private final Layout layout;
  final Skew skew;
  final ReadMix reads;

  @SuppressWarnings("ImmutableEnumChecker") // An unmodifiable list of constructors.
  final List<Function<Traffic, Subject>> subjects;

  Workload(Layout layout, Skew skew, ReadMix reads) {
    this.layout = layout;
    this.skew = skew;
    this.reads = reads;
    subjects = List.of();
  }

  /** The mix, with something else going on beside it. */
  Workload(Function<Traffic, Subject> subject) {
    layout = Layout.LAKE;
    skew = Skew.ZIPF;
    reads = ReadMix.PUBLIC;
    subjects = List.of(subject);
  }

  public Layout layout() {
    return layout;
  }

  /** About what an average read costs the generator, counted in stats of ordinary keys. */
  double costInStats() {
    return reads.costInStats() * (layout == Layout.LONG ? LONG_KEY_COST : 1);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
