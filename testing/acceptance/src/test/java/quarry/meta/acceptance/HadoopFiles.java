package quarry.meta.acceptance;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.stream.Gatherers;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.PutOp;
import quarry.meta.client.Session;
import quarry.meta.hadoop.QuarryFileSystem;
import quarry.meta.launcher.ClusterFile;

/** Sets up Hadoop's S3A file system, with or without the connector. */
final class HadoopFiles {
  private HadoopFiles() {}

  static Configuration s3a(String endpoint, String accessKey, String secretKey) {
    Configuration settings = new Configuration();
    settings.set("fs.s3a.endpoint", endpoint);
    settings.set("fs.s3a.endpoint.region", "us-east-1");
    settings.set("fs.s3a.path.style.access", "true");
    settings.set("fs.s3a.access.key", accessKey);
    settings.set("fs.s3a.secret.key", secretKey);
    settings.set(
        "fs.s3a.aws.credentials.provider", "org.apache.hadoop.fs.s3a.SimpleAWSCredentialsProvider");
    return settings;
  }

  /** S3A at the first listener's own S3 port. */
  static Configuration s3a(ClusterFile nodes) {
    var keys = nodes.s3Credentials();
    return s3a(nodes.listeners().getFirst().s3(), keys.accessKey(), keys.secretKey());
  }

  static Configuration withConnector(Configuration settings, String seeds) {
    settings.set("fs.s3a.impl", QuarryFileSystem.class.getName());
    settings.set("fs.s3a.quarry.seeds", seeds);
    return settings;
  }

  static S3AFileSystem open(String bucket, Configuration settings) throws IOException {
    return (S3AFileSystem) FileSystem.newInstance(URI.create("s3a://" + bucket), settings);
  }

  /** Records the keys, each with its length as its size, and marks the bucket complete. */
  static void fill(Session client, String bucket, List<String> keys) {
    keys.stream()
        .map(key -> PutOp.of(key, key.length(), "e" + key.hashCode()))
        .gather(Gatherers.windowFixed(1000))
        .forEach(puts -> client.batch(bucket, puts));
    client.updateBucket(bucket, BucketUpdate.of().complete(true).proved());
  }

  /** How many HEAD and list requests a file system has sent by S3. */
  static long s3Reads(S3AFileSystem files) {
    var counters = files.getIOStatistics().counters();
    return counters.getOrDefault("object_list_request", 0L)
        + counters.getOrDefault("object_metadata_request", 0L);
  }

  static String keyOf(FileStatus file) {
    return file.getPath().toUri().getPath().substring(1);
  }
}
