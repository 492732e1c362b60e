package quarry.meta.archive;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.wire.Manifest;

/**
 * What an archive keeps. A null leaves what the archive has, or for a new one the default.
 *
 * @param retention how far back the namespace can be had
 * @param baseInterval the log's time from one base to the next
 */
public record ArchiveOptions(@Nullable Duration retention, @Nullable Duration baseInterval) {
  public static final ArchiveOptions UNCHANGED = new ArchiveOptions(null, null);

  /** A month's bill can be proved from its first day, until a month after it was sent. */
  static final Duration DEFAULT_RETENTION = Duration.ofDays(62);

  /** A day of 20,000 writes a second is replayed within an hour. */
  static final Duration DEFAULT_BASE_INTERVAL = Duration.ofDays(1);

  public ArchiveOptions {
    if ((retention != null && retention.toSeconds() < 1)
        || (baseInterval != null && baseInterval.toSeconds() < 1)) {
      throw new IllegalArgumentException("the retention and the base interval must be 1s or more");
    }
  }

  Manifest.Builder applyTo(Manifest.Builder manifest) {
    if (retention != null) {
      manifest.setRetentionMs(retention.toMillis());
    }
    if (baseInterval != null) {
      manifest.setBaseIntervalMs(baseInterval.toMillis());
    }
    return manifest;
  }
}
