package quarry.meta.server.backup;

/** What a backup holds: every bucket and object of one cluster, exactly at one log index. */
public record BackupInfo(String clusterId, long index, int buckets, long objects) {
  static final String MAGIC = "quarry-meta backup";
  static final int VERSION = 1;
}
