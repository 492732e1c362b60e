import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import quarry.meta.client.QuarryClient;

/**
 * Takes a seed, a number of clients, their stats a second in all, and the seconds. Prints a line
 * when all have connected, and at the end how many stats failed.
 */
public class Stats {
  public static void main(String[] args) throws Exception {
    List<QuarryClient> clients =
        Stream.generate(() -> QuarryClient.builder(List.of(args[0])).build())
            .limit(Integer.parseInt(args[1]))
            .toList();
    clients.forEach(client -> client.stat("data", "key"));
    System.out.println("connected");
    int rate = Integer.parseInt(args[2]);
    int total = rate * Integer.parseInt(args[3]);
    CountDownLatch ended = new CountDownLatch(total);
    AtomicInteger failed = new AtomicInteger();
    long start = System.nanoTime();
    for (int i = 0; i < total; i++) {
      LockSupport.parkNanos(start + 1_000_000_000L * i / rate - System.nanoTime());
      clients
          .get(i % clients.size())
          .async()
          .stat("data", "key")
          .whenComplete(
              (stat, failure) -> {
                if (failure != null && failed.incrementAndGet() <= 100) {
                  System.err.println(failure.getMessage());
                }
                ended.countDown();
              });
    }
    ended.await();
    System.out.println(failed);
    clients.forEach(QuarryClient::close);
  }
}
