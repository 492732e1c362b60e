package quarry.meta.protocol;

/**
 * The formats that a cluster may use, in its log, its folders and its messages. A release reads
 * every level up to its newest, and writes only what the cluster's level allows.
 */
public final class FormatLevel {
  /** Below every level. */
  public static final int UNKNOWN = 0;

  /** That of release 0.1.0's stored data, and of a folder or a log that is still empty. */
  public static final int FIRST = 1;

  /** What release 0.2.0 adds; docs/reference/formats.md lists it. */
  public static final int SECOND = 2;

  /** What release 0.4.0 adds; see {@link Feature}. */
  public static final int THIRD = 3;

  /** What release 0.6.0 adds; see {@link Feature} and {@link FourthLevelFields}. */
  public static final int FOURTH = 4;

  /** No cluster serves below this. The first leader of an older one raises it this far. */
  public static final int OLDEST_SERVED = THIRD;

  /** Where a new cluster starts, and where {@code upgrade} takes an older one. */
  public static final int NEWEST = FOURTH;

  private FormatLevel() {}

  /** Reads a level from a message's field, which the first release left at zero. */
  public static int of(int field) {
    return Math.max(field, FIRST);
  }
}
