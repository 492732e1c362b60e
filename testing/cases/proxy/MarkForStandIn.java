import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.QuarryClient;

/** See mark-for-stand-in. */
final class MarkForStandIn {
  public static void main(String[] buckets) throws Exception {
    QuarryClient.Builder builder =
        QuarryClient.builder(List.of(System.getenv("QUARRY_META_SEEDS").split(",")))
            .timeout(Duration.ofSeconds(90));
    String credentials = System.getenv().getOrDefault("QUARRY_META_CREDENTIALS", "");
    if (!credentials.isEmpty()) {
      builder.credentials(Path.of(credentials));
    }
    try (QuarryClient client = builder.build()) {
      for (String bucket : buckets) {
        client.updateBucket(bucket, BucketUpdate.of().complete(true).proved());
      }
    }
  }
}
