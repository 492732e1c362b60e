import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;

/**
 * Times a lone caller's listings of versions beside plain ones, and plain reads behind old
 * versions. Takes a listener's native address, its HTTP address, and how many thousand versions to
 * write.
 */
class VersionListings {
  private static final int PAGE = 1000;
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public static void main(String[] args) throws Exception {
    int thousands = Integer.parseInt(args[2]);
    try (QuarryClient client = QuarryClient.builder(List.of(args[0])).build()) {
      client.createBucket("plain");
      List.of("one", "deep", "buried")
          .forEach(each -> client.createBucket(each, BucketUpdate.of().enableVersioning()));
      write(client, "plain", 0, VersionListings::put);
      write(client, "one", 0, VersionListings::put);
      for (int round = 0; round < thousands; round++) {
        write(client, "deep", 0, VersionListings::put);
      }
      for (int round = 0; round < thousands / 2; round++) {
        write(client, "buried", round, VersionListings::put);
        write(client, "buried", round, i -> DeleteOp.of(key(i)));
      }
      write(client, "buried", thousands, VersionListings::put);
      Session listener = client.at(args[0]);
      for (boolean isShown : List.of(false, true)) {
        for (String bucket : List.of("plain", "one", "deep", "buried")) {
          ListQuery all = ListQuery.of(bucket);
          String line =
              "%-6s us: stat %.0f | Java list %.0f versions %.0f | JSON list %.0f versions %.0f"
                  .formatted(
                      bucket,
                      micros(
                          () ->
                              listener
                                  .stat(bucket, key(bucket.equals("buried") ? thousands * PAGE : 0))
                                  .object()
                                  .orElseThrow()),
                      micros(
                          () ->
                              full(
                                  listener.list(all).objects().stream()
                                      .filter(each -> !each.etag().isEmpty())
                                      .count())),
                      micros(() -> full(listener.versions().list(all).versions().size())),
                      micros(() -> post(args[1], "list", bucket)),
                      micros(() -> post(args[1], "list-versions", bucket)));
          if (isShown) {
            System.out.println(line);
          }
        }
      }
    }
  }

  private static String key(int number) {
    return "warehouse/events/day=2027-01-10/hour=07/part-%09d-c000.snappy.parquet"
        .formatted(number);
  }

  private static Op put(int number) {
    return PutOp.of(key(number), 1000L + number, UUID.randomUUID().toString().replace("-", ""))
        .location(new byte[12]);
  }

  private static void write(Session session, String bucket, int round, IntFunction<Op> op) {
    session.batch(bucket, IntStream.range(round * PAGE, (round + 1) * PAGE).mapToObj(op).toList());
  }

  private static long full(long entries) {
    if (entries != PAGE) {
      throw new IllegalStateException("a page has " + entries + " entries");
    }
    return entries;
  }

  private static byte[] post(String node, String operation, String bucket) throws Exception {
    HttpResponse<byte[]> reply =
        HTTP.send(
            HttpRequest.newBuilder(URI.create(node + "/v1/" + operation))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString("{\"bucket\":\"" + bucket + "\"}"))
                .build(),
            HttpResponse.BodyHandlers.ofByteArray());
    if (reply.statusCode() != 200) {
      throw new IllegalStateException(operation + " got " + reply.statusCode());
    }
    return reply.body();
  }

  /** Returns the median. */
  private static double micros(Callable<?> call) throws Exception {
    long[] nanos = new long[501];
    for (int i = 0; i < nanos.length; i++) {
      long start = System.nanoTime();
      call.call();
      nanos[i] = System.nanoTime() - start;
    }
    Arrays.sort(nanos);
    return nanos[nanos.length / 2] / 1e3;
  }
}
