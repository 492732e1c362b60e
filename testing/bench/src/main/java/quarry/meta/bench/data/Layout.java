package quarry.meta.bench.data;

import java.util.stream.LongStream;

/**
 * How a dataset names its directories. Within a bucket, directory numbers and names sort alike,
 * which is what lets a listing be checked entry by entry.
 */
public enum Layout {
  /** Hive-style tables: keys of 60 to 200 bytes, 4 to 10 levels deep, with random parts. */
  LAKE(40_000, 20, 20) {
    @Override
    void appendParent(Name out, long salt, int directory) {
      int day = directory / siblings % DAYS_PER_TABLE;
      int table = directory / siblings / DAYS_PER_TABLE;
      out.append("table-").decimal(table, 5).append('-');
      out.hex(Text.hash(salt, ~table), 4).append("/dt=2025-");
      appendMonthAndDay(out, day);
    }

    @Override
    void appendChild(Name out, int directory) {
      out.append("hr=").decimal(directory % siblings, 2).append('/');
    }

    @Override
    void appendRest(Name out, long random) {
      int levels = EXTRA_LEVELS[(int) (random & 15)];
      for (int level = 0; level < levels; level++) {
        long part = Text.hash(random, level);
        out.append(PARTITIONS[level]).hex(part, 4 + (int) (part >>> 61)).append('/');
      }
    }
  },

  /** A bucket for each table, of 1,000 to a million files, with 20 to 100 in each partition. */
  TABLES(40_000, 20, 20) {
    @Override
    long[] bucketBoundaries(long keys) {
      LongStream.Builder boundaries = LongStream.builder();
      for (long first = 0, table = 0; first < keys; table++) {
        boundaries.add(first);
        double share = (Text.hash(table, -3) >>> 11) * 0x1p-53;
        first += (long) (SMALLEST_TABLE * Math.pow(LARGEST_TABLE / SMALLEST_TABLE, share));
      }
      return boundaries.add(keys).build().toArray();
    }

    @Override
    int filesPerDirectory(int bucket) {
      int least = super.filesPerDirectory(bucket);
      return least + Math.floorMod(Text.hash(bucket, -4), LARGEST_PARTITION - least + 1);
    }

    @Override
    void appendParent(Name out, long salt, int directory) {
      int day = directory / siblings;
      out.append("warehouse/events_").hex(Text.hash(salt, -5), 6);
      out.append("/dt=").decimal(2018 + day / DAYS_PER_TABLE, 4).append('-');
      appendMonthAndDay(out, day % DAYS_PER_TABLE);
    }

    @Override
    void appendChild(Name out, int directory) {
      LAKE.appendChild(out, directory);
    }
  },

  /** As Iceberg lays out tables for an object store: hashed directories, and UUIDs for names. */
  HASHED(40_000, 20, 20) {
    @Override
    void appendParent(Name out, long salt, int directory) {
      int parent = directory / siblings;
      out.append("warehouse/db/table/data/").hex(parent, 7).hex(Text.hash(salt, ~parent), 5);
      out.append('/');
    }

    @Override
    void appendChild(Name out, int directory) {
      out.hex(directory % siblings, 2).hex(Text.hash(directory, -6), 6).append('/');
    }

    // Each file's UUID is drawn from its own twentieth of all, which keeps them in order.
    @Override
    Name appendStem(Name out, long key, int place) {
      long share = Long.divideUnsigned(-1, filesPerDirectory(0));
      long high = share * place + Long.remainderUnsigned(Text.hash(key, -2), share);
      return appendUuid(out, high, Text.hash(key, -7));
    }

    @Override
    void appendToTask(Name out, long serial) {
      appendUuid(out.append('-'), Text.hash(serial, -8), Text.hash(serial, -9));
    }
  },

  /** One bucket with no delimiter in any key. */
  FLAT(1, 20, 1) {
    @Override
    void appendChild(Name out, int directory) {
      out.append("object-").decimal(directory, 9).append('-');
    }
  },

  /** Keys of the greatest length allowed, mostly random. */
  LONG(1_000, 20, 1) {
    @Override
    void appendChild(Name out, int directory) {
      out.append("job-").decimal(directory, 9).append('/');
    }

    @Override
    void appendRest(Name out, long random) {
      int length = LONGEST_KEY - Directory.FILE_NAME_LENGTH - 1;
      for (int i = 0; out.length() < length; i++) {
        out.hex(Text.hash(random, i), Math.min(16, length - out.length()));
      }
      out.append('/');
    }
  },

  /** One directory that holds a subdirectory for every key. */
  WIDE(1, 1, Integer.MAX_VALUE) {
    @Override
    void appendParent(Name out, long salt, int directory) {
      out.append("devices/");
    }

    @Override
    void appendChild(Name out, int directory) {
      out.append("id=").decimal(directory, 10).append('/');
    }
  };

  private static final int DAYS_PER_MONTH = 28;
  private static final int DAYS_PER_TABLE = 12 * DAYS_PER_MONTH;
  private static final double SMALLEST_TABLE = 1000;
  private static final double LARGEST_TABLE = 1_000_000;
  private static final int LARGEST_PARTITION = 100;

  /** Small datasets get fewer buckets, so that none is empty. */
  private static final int MEAN_KEYS_PER_BUCKET = 25;

  private static final int MAX_DIRECTORIES = 1_000_000_000;
  private static final int LONGEST_KEY = 1024;
  private static final int[] EXTRA_LEVELS = {0, 0, 0, 0, 1, 1, 1, 1, 1, 2, 2, 2, 3, 4, 5, 6};
  private static final String[] PARTITIONS = {
    "region=", "source=", "job_id=", "attempt=", "shard=", "tenant="
  };

  private final int maxBuckets;
  private final int filesPerDirectory;

  /** How many consecutive directories share a parent. */
  final int siblings;

  Layout(int maxBuckets, int filesPerDirectory, int siblings) {
    this.maxBuckets = maxBuckets;
    this.filesPerDirectory = filesPerDirectory;
    this.siblings = siblings;
  }

  /** The names of directories have room for no more. */
  public long maxKeys() {
    return (long) filesPerDirectory * MAX_DIRECTORIES;
  }

  /** The number of each bucket's first key, then the total. Sizes follow Zipf(1.0). */
  long[] bucketBoundaries(long keys) {
    int count = Math.clamp(keys / MEAN_KEYS_PER_BUCKET, 1, maxBuckets);
    double harmonic = 0;
    for (int rank = 1; rank <= count; rank++) {
      harmonic += 1.0 / rank;
    }
    long[] boundaries = new long[count + 1];
    double share = 0;
    for (int rank = 1; rank < count; rank++) {
      share += 1.0 / rank / harmonic;
      boundaries[rank] = (long) (share * keys);
    }
    boundaries[count] = keys;
    return boundaries;
  }

  int filesPerDirectory(int bucket) {
    return filesPerDirectory;
  }

  private static void appendMonthAndDay(Name out, int dayOfYear) {
    out.decimal(dayOfYear / DAYS_PER_MONTH + 1, 2).append('-');
    out.decimal(dayOfYear % DAYS_PER_MONTH + 1, 2).append('/');
  }

  private static Name appendUuid(Name out, long high, long low) {
    out.hex(high >>> 32, 8).append('-').hex(high >>> 16, 4).append('-').hex(high, 4).append('-');
    return out.hex(low >>> 48, 4).append('-').hex(low, 12);
  }

  /** A loaded file's name without its ending. Names ascend with their places in the directory. */
  Name appendStem(Name out, long key, int place) {
    return out.append("part-").decimal(place, 5).append('-').hex(Text.hash(key, -2), 16);
  }

  /** What follows the serial number in the name of a task file. */
  void appendToTask(Name out, long serial) {}

  /** The part that a directory shares with its siblings. */
  void appendParent(Name out, long salt, int directory) {}

  /** The level that tells a directory from its siblings. */
  abstract void appendChild(Name out, int directory);

  /** Any levels between that one and the files. */
  void appendRest(Name out, long random) {}
}
