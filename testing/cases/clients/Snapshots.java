import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import quarry.meta.client.ListQuery;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Snapshot;

/**
 * Takes a seed and a timeout in seconds. Makes one call for each line of input, and prints its
 * outcome.
 */
public class Snapshots {
  public static void main(String[] args) throws Exception {
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
    Duration timeout = Duration.ofSeconds(Long.parseLong(args[1]));
    try (QuarryClient client = QuarryClient.builder(List.of(args[0])).timeout(timeout).build()) {
      Snapshot held = null;
      for (String line; (line = in.readLine()) != null; ) {
        try {
          switch (line) {
            case "open" -> held = client.snapshot(1, Duration.ofSeconds(5));
            case "list" -> held.list(ListQuery.of("data"));
            case "open, list and close" -> {
              try (Snapshot snapshot = client.snapshot()) {
                snapshot.list(ListQuery.of("data"));
              }
            }
            default -> throw new IllegalArgumentException(line);
          }
          System.out.println("OK");
        } catch (QuarryException e) {
          System.out.println(e.code());
        }
      }
    }
  }
}
