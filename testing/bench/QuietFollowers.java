import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryClient;

/**
 * Has many clients each follow a bucket in which nothing changes, until it is stopped or one fails.
 * Takes a seed, credentials and the number of clients.
 */
final class QuietFollowers {
  public static void main(String[] args) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          System.exit(1);
        });
    var cluster = QuarryClient.builder(List.of(args[0])).credentials(Path.of(args[1]));
    try (QuarryClient writer = cluster.build()) {
      for (int i = 0; i < Integer.parseInt(args[2]); i++) {
        String bucket = "quiet-" + i;
        if (writer.statBucket(bucket).isEmpty()) {
          writer.createBucket(bucket);
        }
        Cursor now = writer.cursor();
        QuarryClient client = cluster.build();
        new Thread(() -> follow(client.changesAfter(now, bucket, ""))).start();
      }
    }
    System.out.println("Following");
  }

  private static void follow(ChangeStream stream) {
    while (true) {
      stream.next(Duration.ofSeconds(1));
    }
  }
}
