package quarry.meta.hadoop;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private static final String SEEDS_ENDPOINT = PREFIX + "endpoint";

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
    // Another store's bucket may have the same name as a bucket of Quarry's.
    String quarrys = endpointOfSeeds(conf, "fs.s3a.bucket." + fs.getBucket());
    return conf.getTrimmed(ENDPOINT, "").equals(quarrys)
        ? Optional.empty()
        : Optional.of(SEEDS_ENDPOINT + " does not name its endpoint");
  }

  /**
   * The endpoint whose store the seeds describe, or null if that is unknown. Unless it is named, it
   * is the one that was set beside them: for the bucket, in the site's files, or by the job.
   */
  private static @Nullable String endpointOfSeeds(Configuration conf, String ofBucket)
      throws IOException {
    if (isSet(conf, SEEDS_ENDPOINT)) {
      return conf.getTrimmed(SEEDS_ENDPOINT);
    }
    String ownSeeds = ofBucket + ".quarry.seeds";
    Configuration site = new Configuration();
    Map<String, String> spark = SparkDefaults.read(System.getenv());
    if (givesTheSeeds(spark, ownSeeds, isSet(site, ownSeeds))) {
      hidingOtherEndpoints(spark, ofBucket).forEach(site::set);
    }
    String ownEndpoint = ofBucket + ".endpoint";
    if (isSet(site, ownSeeds) && site.get(ownSeeds).equals(conf.get(ownSeeds))) {
      return site.getTrimmed(isSet(site, ownEndpoint) ? ownEndpoint : ENDPOINT, "");
    } else if (isSet(conf, ownEndpoint)) {
      return isSet(conf, ownSeeds) ? conf.getTrimmed(ENDPOINT) : null;
    }
    return (isSet(site, SEEDS) || isSet(site, ownSeeds) ? site : conf).getTrimmed(ENDPOINT, "");
  }

  /** An endpoint in the file that has the seeds comes before another file's for the bucket. */
  static Map<String, String> hidingOtherEndpoints(Map<String, String> file, String ofBucket) {
    Map<String, String> settings = new HashMap<>(file);
    if (file.containsKey(ENDPOINT)) {
      settings.putIfAbsent(ofBucket + ".endpoint", "");
    }
    return settings;
  }

  /** Spark's defaults may name another store than the one beside the seeds in Hadoop's files. */
  static boolean givesTheSeeds(Map<String, String> spark, String ownSeeds, boolean hadoopHasOwn) {
    return spark.containsKey(ownSeeds) || (spark.containsKey(SEEDS) && !hadoopHasOwn);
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
