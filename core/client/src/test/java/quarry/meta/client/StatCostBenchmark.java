package quarry.meta.client;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;

/**
 * Measures what a stat costs the client, against a node that does no work: four I/O threads, and
 * two that call. Not a test; journal/client.md says how to run it.
 */
final class StatCostBenchmark {
  private static final int CALLERS = 2;
  private static final int CALLS_PER_ROUND = 256;
  private static final int ROUNDS_IN_FLIGHT = 16;
  private static final int SECONDS_PER_LINE = 3;
  private static final String KEY = "k".repeat(100);

  private final LongAdder answered = new LongAdder();
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private StatCostBenchmark() {}

  public static void main(String[] args) throws InterruptedException {
    Reply found =
        Replies.ok(
            1,
            ObjectRecord.newBuilder()
                .setSize(1L << 30)
                .setEtag("e".repeat(32))
                .setModifiedMs(1L << 40)
                .build());
    try (StubNode node = new StubNode(4);
        QuarryClient client = QuarryClient.builder(List.of(node.address())).ioThreads(4).build()) {
      node.script = request -> found;
      new StatCostBenchmark().run(client);
    }
  }

  private void run(QuarryClient client) throws InterruptedException {
    for (int i = 0; i < CALLERS; i++) {
      Thread caller = new Thread(() -> call(client.newSession().async()), "quarry-client-caller");
      caller.setDaemon(true);
      caller.start();
    }
    for (int line = 0; line < 5; line++) {
      long calls = -answered.sum();
      long nanos = -sum(threads::getThreadCpuTime);
      long bytes = -sum(threads::getThreadAllocatedBytes);
      TimeUnit.SECONDS.sleep(SECONDS_PER_LINE);
      calls += answered.sum();
      nanos += sum(threads::getThreadCpuTime);
      bytes += sum(threads::getThreadAllocatedBytes);
      System.out.printf(
          "%d stats/s, %d ns and %d bytes each%n",
          calls / SECONDS_PER_LINE, nanos / calls, bytes / calls);
    }
  }

  private void call(AsyncSession session) {
    Semaphore rounds = new Semaphore(ROUNDS_IN_FLIGHT);
    while (true) {
      rounds.acquireUninterruptibly();
      AtomicLong left = new AtomicLong(CALLS_PER_ROUND);
      Consumer<Lookup> count =
          lookup -> {
            if (left.decrementAndGet() == 0) {
              answered.add(CALLS_PER_ROUND);
              rounds.release();
            }
          };
      for (int i = 0; i < CALLS_PER_ROUND; i++) {
        session.stat("bucket", KEY).thenAccept(count);
      }
    }
  }

  private static long sum(LongUnaryOperator perThread) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("quarry-client"))
        .mapToLong(thread -> perThread.applyAsLong(thread.getId()))
        .sum();
  }
}
