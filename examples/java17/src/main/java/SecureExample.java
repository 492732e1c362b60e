import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import quarry.meta.client.ListQuery;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;

/**
 * Writes an object and reads it back. Takes a node's address and, for TLS, a credentials folder.
 */
public final class SecureExample {
  private SecureExample() {}

  public static void main(String[] args) throws IOException {
    QuarryClient.Builder builder = QuarryClient.builder(List.of(args[0]));
    if (args.length > 1) {
      builder.credentials(Path.of(args[1]));
    }
    try (QuarryClient client = builder.build()) {
      if (client.statBucket("photos").isEmpty()) {
        client.createBucket("photos");
      }
      client.put("photos", PutOp.of("2026/cat.jpg", 48_213, "9b2cf535f27731c974343645a3985328"));
      long size = client.stat("photos", "2026/cat.jpg").object().orElseThrow().size();
      System.out.println("2026/cat.jpg has " + size + " bytes");
      client
          .listAll(ListQuery.of("photos").prefix("2026/"))
          .objects()
          .forEach(object -> System.out.println("listed " + object.key()));
    }
  }
}
