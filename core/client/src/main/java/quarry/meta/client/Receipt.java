package quarry.meta.client;

import java.time.Instant;
import java.util.Optional;

/**
 * A write is on a majority of the voters' disks.
 *
 * @param index the log index at which it took effect
 * @param version of the records written, if any
 * @param modified their time. If they differ, the one that the service gave, or else the latest
 * @param versionId of the versions and delete markers that it made, in a versioned bucket
 * @param isDeleteMarker whether a single delete made a marker, or removed the one that it named
 */
public record Receipt(
    long index,
    long version,
    Instant modified,
    Optional<String> versionId,
    boolean isDeleteMarker) {
  /** Of a write that made no version. */
  public Receipt(long index, long version, Instant modified) {
    this(index, version, modified, Optional.empty(), false);
  }
}
