import java.time.Duration;
import java.util.Scanner;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Lookup;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;

/**
 * For each key that it is given, lists the key in a snapshot of the voter, and then stats it at the
 * listener in the same session. Prints the two indexes, and whether each found the key.
 */
public class Worker {
  public static void main(String[] args) {
    boolean resumes = Boolean.parseBoolean(args[2]);
    try (QuarryClient client = QuarryClient.connect(args[0])) {
      for (Scanner keys = new Scanner(System.in); keys.hasNext(); ) {
        String key = keys.next();
        Session session = client.newSession().withMaxStaleness(Duration.ofSeconds(2));
        try (Snapshot opened = (resumes ? client.newSession() : session).at(args[0]).snapshot()) {
          Snapshot snapshot = resumes ? session.resumeSnapshot(opened.token()) : opened;
          ListPage page = snapshot.list(ListQuery.of("data").prefix(key));
          System.out.print(page.index() + " " + !page.objects().isEmpty() + " ");
          Lookup found = session.at(args[1]).withTimeout(Duration.ofSeconds(3)).stat("data", key);
          System.out.println(found.index() + " " + found.object().isPresent());
        } catch (QuarryException e) {
          System.out.println(e.code());
        }
      }
    }
  }
}
