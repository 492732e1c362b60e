import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;

/**
 * Starts many default clients within SPREAD seconds of START. Until END, each stats a key of its
 * own every GAP seconds, and checks its version. The exit code is 1 unless every stat was right.
 *
 * <p>Until WARM, other clients come and go, because a cold JVM is too slow to start a crowd. The
 * three times are in epoch seconds. Each stat prints a line of CSV at the end.
 *
 * <p>{@code java -cp CLIENT_JAR Crowd.java VOTER,VOTER... CREDENTIALS CLIENTS WARM START SPREAD END
 * GAP}
 */
public final class Crowd {
  private static final int WARMING_THREADS = 2;
  private static final long LINGER_MILLIS = 1000;
  private static final String RIGHT = "right";

  private record Stored(String bucket, String key, long version) {
    String statWith(QuarryClient client) {
      try {
        long seen = client.stat(bucket, key).object().map(ObjectInfo::version).orElse(-1L);
        return seen == version ? RIGHT : "wrong";
      } catch (QuarryException e) {
        System.err.println(e.getMessage());
        return "failed";
      }
    }
  }

  private Crowd() {}

  public static void main(String[] args) throws Exception {
    Supplier<QuarryClient> clients = () -> newClient(List.of(args[0].split(",")), Path.of(args[1]));
    long start = millis(args[4]);
    long spread = millis(args[5]);
    long end = millis(args[6]);
    long gap = millis(args[7]);
    List<Stored> keys = store(clients, Integer.parseInt(args[2]));
    warm(clients, keys.getFirst(), millis(args[3]));

    Queue<String> lines = new ConcurrentLinkedQueue<>();
    List<Future<?>> callers = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Stored key : keys) {
        QuarryClient client = clients.get(); // It connects only for its first call.
        long first = start + ThreadLocalRandom.current().nextLong(spread);
        callers.add(threads.submit(() -> lines.addAll(read(client, key, first, end, gap))));
      }
    }
    for (Future<?> caller : callers) {
      caller.get();
    }
    System.out.println("nth,began_epoch_ms,took_ms,outcome");
    lines.forEach(System.out::println);
    System.exit(lines.stream().allMatch(line -> line.endsWith(RIGHT)) ? 0 : 1);
  }

  /** Each has a builder of its own, so that none can resume another's TLS session. */
  private static QuarryClient newClient(List<String> seeds, Path credentials) {
    try {
      return QuarryClient.builder(seeds).credentials(credentials).build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long millis(String seconds) {
    return Long.parseLong(seconds) * 1000;
  }

  private static List<Stored> store(Supplier<QuarryClient> clients, int count) {
    String bucket = "crowd-" + UUID.randomUUID();
    List<Stored> keys = new ArrayList<>();
    try (QuarryClient client = clients.get()) {
      client.createBucket(bucket);
      for (int i = 0; i < count; i++) {
        String key = "key-" + i;
        keys.add(new Stored(bucket, key, client.put(bucket, PutOp.of(key, 1, "etag")).version()));
      }
    }
    return keys;
  }

  private static void warm(Supplier<QuarryClient> clients, Stored key, long until) {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int i = 0; i < WARMING_THREADS; i++) {
        threads.execute(
            () -> {
              while (System.currentTimeMillis() < until) {
                try (QuarryClient client = clients.get()) {
                  String outcome = key.statWith(client);
                  if (!outcome.equals(RIGHT)) {
                    System.err.println("A stat of the warm-up: " + outcome);
                  }
                }
              }
            });
      }
    }
  }

  private static List<String> read(QuarryClient client, Stored key, long first, long end, long gap)
      throws InterruptedException {
    List<String> lines = new ArrayList<>();
    try (client) {
      for (long due = first; due < end; ) {
        sleepUntil(due);
        long began = System.currentTimeMillis();
        String outcome = key.statWith(client);
        long took = System.currentTimeMillis() - began;
        lines.add(lines.size() + "," + began + "," + took + "," + outcome);
        due = began + Math.max(took, gap);
      }
      sleepUntil(end + LINGER_MILLIS); // Or its closing would slow the others' last stats.
    }
    return lines;
  }

  private static void sleepUntil(long epochMillis) throws InterruptedException {
    Thread.sleep(Math.max(0, epochMillis - System.currentTimeMillis()));
  }
}
