import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import quarry.meta.client.QuarryClient;

/**
 * Prints the milliseconds until a new client has its first answer. Takes a seed and credentials.
 */
final class FirstStat {
  /** The bucket that {@code CallCostBenchmark} makes. */
  private static final String BUCKET = "call-cost";

  public static void main(String[] args) throws IOException {
    long began = System.nanoTime();
    try (QuarryClient client =
        QuarryClient.builder(List.of(args[0])).credentials(Path.of(args[1])).build()) {
      client.stat(BUCKET, "key");
      System.out.println((System.nanoTime() - began) / 1_000_000);
    }
  }
}
