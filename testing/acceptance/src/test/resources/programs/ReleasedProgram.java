import java.io.IOException;
import java.time.Duration;
import java.util.List;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ListQuery;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;

/**
 * Follows the manual of release 0.1.0. It writes and reads back until a byte arrives on its input,
 * and ends with an exception if any call fails or any answer is wrong.
 */
public final class ReleasedProgram {
  private ReleasedProgram() {}

  public static void main(String[] arguments) throws IOException {
    String bucket = arguments[1];
    try (QuarryClient client =
        QuarryClient.builder(List.of(arguments[0].split(",")))
            .timeout(Duration.ofMinutes(2))
            .build()) {
      client.createBucket(bucket);
      long round = 0;
      do {
        String folder = ++round + "/";
        client.batch(
            bucket, List.of(PutOp.of(folder + "a", round, "e"), PutOp.of(folder + "b", 1, "e")));
        client.renameIfAbsent(bucket, folder + "a", folder + "c");
        client.delete(bucket, DeleteOp.of(folder + "b").ifMatch("e"));
        var found = client.newSession().list(ListQuery.of(bucket).prefix(folder)).objects();
        if (found.size() != 1 || found.get(0).size() != round) {
          throw new AssertionError(folder + " holds " + found);
        }
      } while (System.in.available() == 0);
    }
  }
}
