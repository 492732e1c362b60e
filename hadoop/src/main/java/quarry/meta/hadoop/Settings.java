package quarry.meta.hadoop;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.jspecify.annotations.Nullable;

/**
 * The connector's settings for one bucket.
 *
 * @param credentials a credential's folder, or empty for a cluster without TLS
 * @param retryFor how long a call is tried again while the cluster cannot answer
 */
record Settings(List<String> seeds, String credentials, Duration retryFor) {
  static final String PREFIX = "fs.s3a.quarry.";
  private static final String SEEDS = PREFIX + "seeds";
  private static final String ENDPOINT = "fs.s3a.endpoint";
  static final String SEEDS_ENDPOINT = PREFIX + "endpoint";

  static Settings of(Configuration conf) {
    long retryMs =
        conf.getTimeDuration(PREFIX + "retry.time", 60, TimeUnit.SECONDS, TimeUnit.MILLISECONDS);
    if (retryMs < 0) {
      throw new IllegalArgumentException("retry.time must not be negative");
    }
    return new Settings(
        List.copyOf(conf.getTrimmedStringCollection(SEEDS)),
        conf.getTrimmed(PREFIX + "credentials", ""),
        Duration.ofMillis(retryMs));
  }

  /** Says why quarry-meta must not answer for a file system, if so. */
  static Optional<String> reasonForPlainS3a(S3AFileSystem fs) throws IOException {
    Configuration conf = fs.getConf();
    String encryption = fs.getS3EncryptionAlgorithm().getMethod();
    if (!isSet(conf, SEEDS)) {
      return Optional.of(SEEDS + " is not set");
    } else if (encryption.equals("SSE-C") || encryption.startsWith("CSE")) {
      return Optional.of("the job has its own encryption keys");
    } else if (hasTemporaryKeys(conf)) {
      return Optional.of("the job uses a session token");
    } else if (conf.getTrimmed("fs.s3a.change.detection.source", "")
        .equalsIgnoreCase("versionid")) {
      return Optional.of("the job reads by version ids");
    }
    return reasonForAnotherStore(conf, "fs.s3a.bucket." + fs.getBucket());
  }

  private static Optional<String> reasonForAnotherStore(Configuration conf, String ofBucket) {
    if (!isSet(conf, ENDPOINT)) {
      return Optional.of(ENDPOINT + " is not set");
    } else if (isSet(conf, SEEDS_ENDPOINT)) {
      return conf.getTrimmed(ENDPOINT).equals(conf.getTrimmed(SEEDS_ENDPOINT))
          ? Optional.empty()
          : Optional.of(SEEDS_ENDPOINT + " does not name its endpoint");
    } else if (isSet(conf, ofBucket + ".endpoint") && !isSet(conf, ofBucket + ".quarry.seeds")) {
      return Optional.of("it has its own endpoint, and not its own seeds");
    }
    return Optional.empty();
  }

  /**
   * The job's endpoint, or null if the settings name Quarry's. That an endpoint stands beside the
   * seeds shows nothing, since engines merge a site's settings with a job's own.
   */
  static @Nullable Endpoint unconfirmedEndpoint(S3AFileSystem fs) throws IOException {
    Configuration conf = fs.getConf();
    return isSet(conf, SEEDS_ENDPOINT)
        ? null
        : new Endpoint(conf.getTrimmed(ENDPOINT), fs, ClusterRequest.of(fs));
  }

  private static boolean hasTemporaryKeys(Configuration conf) throws IOException {
    char[] token = conf.getPassword("fs.s3a.session.token");
    return (token != null && token.length > 0)
        || isSet(conf, "fs.s3a.assumed.role.arn")
        || isSet(conf, "fs.s3a.delegation.token.binding")
        || !System.getenv().getOrDefault("AWS_SESSION_TOKEN", "").isEmpty();
  }

  private static boolean isSet(Configuration conf, String name) {
    return !conf.getTrimmed(name, "").isEmpty();
  }
}
