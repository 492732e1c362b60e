package quarry.meta.acceptance;

import java.net.URI;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterFile.S3Credentials;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Sets up the AWS SDK with an explicit endpoint, region and keys. */
final class S3Clients {
  private S3Clients() {}

  static S3ClientBuilder toFirstListener(ClusterFile cluster) {
    return to(cluster, cluster.listeners().getFirst());
  }

  static S3ClientBuilder to(ClusterFile cluster, ClusterFile.Node node) {
    S3Credentials keys = cluster.s3Credentials();
    return to(node.s3(), keys.accessKey(), keys.secretKey())
        .httpClientBuilder(ApacheHttpClient.builder());
  }

  static S3ClientBuilder to(String endpoint, String accessKey, String secret) {
    return S3Client.builder()
        .endpointOverride(URI.create(endpoint))
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secret)));
  }
}
