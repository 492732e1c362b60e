import java.time.Duration;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryClient;

/**
 * Reads one page of changes, and prints the stream's lag before and after an optional
 * withObjectModel().
 */
public class Lag {
  public static void main(String[] args) {
    try (QuarryClient client = QuarryClient.connect(args[0])) {
      ChangeStream stream = client.changesAfter(new Cursor(client.clusterId(), 0));
      stream.next(Duration.ZERO);
      long before = stream.lag();
      if (Boolean.parseBoolean(args[1])) {
        stream = stream.withObjectModel();
      }
      System.out.println(before + " " + stream.lag());
    }
  }
}
