package quarry.meta.backup;

/**
 * What a backup holds: every bucket and object of one cluster, exactly at one log index.
 *
 * @param digest of its rows, as the log computes it
 * @param comparison what was found to equal the log's own figures when the backup was taken
 */
public record BackupInfo(
    String clusterId, long index, int buckets, long objects, long digest, Comparison comparison) {
  static final String MAGIC = "quarry-meta backup";
  static final int VERSION = 3;

  /** Version 2 had only buckets and objects. */
  static final int VERSION_WITHOUT_OTHER_ROWS = 2;

  /** Version 1 had no settings and no digest. */
  static final int OLDEST_VERSION = 1;

  /** How far a backup was compared with the log. */
  public enum Comparison {
    /** A backup of version 1. */
    NONE,
    /** The node was too old to tell its digest. */
    COUNT,
    COUNT_AND_DIGEST
  }
}
