import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import quarry.meta.client.*;

/**
 * Keeps batches in flight beside puts and reads, and checks every outcome against the change
 * stream.
 */
public class Load {
  public static void main(String[] args) throws Exception {
    int window = Integer.parseInt(args[1]), keys = Integer.parseInt(args[2]);
    long end = System.nanoTime() + Long.parseLong(args[3]) * 1_000_000_000;
    QuarryClient client = QuarryClient.connect(args[0].split(",")),
        reader = QuarryClient.connect(args[0].split(","));
    client.put("data", PutOp.of("first", 1, "e"));
    Map<String, Long> outcomes = new ConcurrentHashMap<>();
    Map<String, List<Long>> logged = new ConcurrentHashMap<>();
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    ChangeStream stream = reader.changesAfter(client.cursor(), "data", "mark/");
    Thread follower =
        Thread.ofPlatform()
            .start(
                () -> {
                  while (!logged.containsKey("mark/end")) {
                    try {
                      stream
                          .next(Duration.ofSeconds(1))
                          .forEach(
                              entry ->
                                  entry
                                      .getChangesList()
                                      .forEach(
                                          change ->
                                              logged
                                                  .computeIfAbsent(
                                                      change.getKey().toStringUtf8(),
                                                      k -> new ArrayList<>())
                                                  .add(entry.getIndex())));
                    } catch (UnavailableException e) {
                      counts.merge("polls refused", 1, Integer::sum);
                    }
                  }
                });
    AtomicLong longestPut = new AtomicLong();
    Thread single =
        Thread.ofPlatform()
            .start(
                () -> {
                  for (long n = 1; System.nanoTime() < end; n++) {
                    try {
                      long began = System.nanoTime();
                      client.put("data", PutOp.of("counter", n, "e"));
                      longestPut.accumulateAndGet(
                          (System.nanoTime() - began) / 1_000_000, Math::max);
                      counts.merge(
                          reader.newSession().stat("data", "counter").object().get().size() == n
                              ? "fresh"
                              : "WRONG read",
                          1,
                          Integer::sum);
                    } catch (QuarryException e) {
                      counts.merge("single " + e.code(), 1, Integer::sum);
                    }
                  }
                });
    Semaphore room = new Semaphore(window);
    List<Long> times = Collections.synchronizedList(new ArrayList<>());
    for (long n = 0; System.nanoTime() < end; n++) {
      room.acquire();
      String mark = "mark/" + n;
      List<Op> ops = new ArrayList<>(List.of(PutOp.of(mark, 1, "e")));
      for (int i = 1; i < keys; i++) {
        ops.add(PutOp.of(n % 500 + "/" + i, 1, "e"));
      }
      long began = System.nanoTime();
      client
          .async()
          .batch("data", ops)
          .whenComplete(
              (receipt, failure) -> {
                Throwable cause =
                    failure instanceof CompletionException ? failure.getCause() : failure;
                outcomes.put(
                    mark,
                    cause == null
                        ? receipt.index()
                        : cause instanceof OutcomeUnknownException ? -1 : 0);
                counts.merge(
                    cause == null ? "batches done" : "batch failed: " + cause.getMessage(),
                    1,
                    Integer::sum);
                times.add((System.nanoTime() - began) / 1_000_000);
                room.release();
              });
    }
    room.acquire(window);
    single.join();
    client.withTimeout(Duration.ofSeconds(60)).put("data", PutOp.of("mark/end", 1, "e"));
    follower.join(60_000);
    if (!logged.containsKey("mark/end")) {
      System.out.println(counts);
      Runtime.getRuntime().halt(2);
    }
    outcomes.forEach(
        (mark, index) -> {
          List<Long> at = logged.getOrDefault(mark, List.of());
          if (index > 0 ? !at.equals(List.of(index)) : at.size() > -index) {
            counts.merge("WRONG outcome", 1, Integer::sum);
          }
        });
    Collections.sort(times);
    System.out.println(
        counts
            + " median "
            + times.get(times.size() / 2)
            + " ms, longest "
            + times.getLast()
            + " ms, longest put "
            + longestPut
            + " ms");
    Runtime.getRuntime().halt(0);
  }
}
