package quarry.meta.bench.data;

/**
 * How a dataset names its directories. Within a bucket, directory numbers and names sort alike,
 * which is what lets a listing be checked entry by entry.
 */
public enum Layout {
  /** Hive-style tables: keys of 60 to 200 bytes, 4 to 10 levels deep, with random parts. */
  LAKE(40_000, 20, 20) {
    @Override
    void appendParent(StringBuilder out, long salt, int directory) {
      int day = directory / siblings % DAYS_PER_TABLE;
      int table = directory / siblings / DAYS_PER_TABLE;
      Text.decimal(out.append("table-"), table, 5).append('-');
      Text.hex(out, Text.hash(salt, ~table), 4).append("/dt=2025-");
      Text.decimal(out, day / DAYS_PER_MONTH + 1, 2).append('-');
      Text.decimal(out, day % DAYS_PER_MONTH + 1, 2).append('/');
    }

    @Override
    void appendChild(StringBuilder out, int directory) {
      Text.decimal(out.append("hr="), directory % siblings, 2).append('/');
    }

    @Override
    void appendRest(StringBuilder out, long random) {
      int levels = EXTRA_LEVELS[(int) (random & 15)];
      for (int level = 0; level < levels; level++) {
        long part = Text.hash(random, level);
        Text.hex(out.append(PARTITIONS[level]), part, 4 + (int) (part >>> 61)).append('/');
      }
    }
  },

  /** One bucket with no delimiter in any key. */
  FLAT(1, 20, 1) {
    @Override
    void appendChild(StringBuilder out, int directory) {
      Text.decimal(out.append("object-"), directory, 9).append('-');
    }
  },

  /** Keys of the greatest length allowed, mostly random. */
  LONG(1_000, 20, 1) {
    @Override
    void appendChild(StringBuilder out, int directory) {
      Text.decimal(out.append("job-"), directory, 9).append('/');
    }

    @Override
    void appendRest(StringBuilder out, long random) {
      int length = LONGEST_KEY - Directory.FILE_NAME_LENGTH - 1;
      for (int i = 0; out.length() < length; i++) {
        Text.hex(out, Text.hash(random, i), Math.min(16, length - out.length()));
      }
      out.append('/');
    }
  },

  /** One directory that holds a subdirectory for every key. */
  WIDE(1, 1, Integer.MAX_VALUE) {
    @Override
    void appendParent(StringBuilder out, long salt, int directory) {
      out.append("devices/");
    }

    @Override
    void appendChild(StringBuilder out, int directory) {
      Text.decimal(out.append("id="), directory, 10).append('/');
    }
  };

  private static final int DAYS_PER_MONTH = 28;
  private static final int DAYS_PER_TABLE = 12 * DAYS_PER_MONTH;
  private static final int LONGEST_KEY = 1024;
  private static final int[] EXTRA_LEVELS = {0, 0, 0, 0, 1, 1, 1, 1, 1, 2, 2, 2, 3, 4, 5, 6};
  private static final String[] PARTITIONS = {
    "region=", "source=", "job_id=", "attempt=", "shard=", "tenant="
  };

  final int maxBuckets;
  final int filesPerDirectory;

  /** How many consecutive directories share a parent. */
  final int siblings;

  Layout(int maxBuckets, int filesPerDirectory, int siblings) {
    this.maxBuckets = maxBuckets;
    this.filesPerDirectory = filesPerDirectory;
    this.siblings = siblings;
  }

  /** The part that a directory shares with its siblings. */
  void appendParent(StringBuilder out, long salt, int directory) {}

  /** The level that tells a directory from its siblings. */
  abstract void appendChild(StringBuilder out, int directory);

  /** Any levels between that one and the files. */
  void appendRest(StringBuilder out, long random) {}
}
