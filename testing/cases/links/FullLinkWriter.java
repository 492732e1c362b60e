import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import quarry.meta.client.*;

/**
 * Threads that each write one batch at a time for 40 s, with the client's defaults. Then one small
 * put, until it succeeds.
 */
public class FullLinkWriter {
  public static void main(String[] args) throws Exception {
    try (QuarryClient client = QuarryClient.connect(args[0])) {
      List<PutOp> ops = new ArrayList<>();
      for (int n = 0; n < 100; n++) ops.add(PutOp.of("k" + n, 4000, "e").body(new byte[4000]));
      Map<String, LongAdder> outcomes = new ConcurrentSkipListMap<>();
      long start = System.nanoTime();
      List<Thread> threads = new ArrayList<>();
      for (int t = 0; t < Integer.parseInt(args[1]); t++) {
        threads.add(
            Thread.ofPlatform()
                .start(
                    () -> {
                      while (System.nanoTime() - start < 40e9) {
                        String outcome = "ok";
                        try {
                          client.batch("photos", ops);
                        } catch (QuarryException e) {
                          outcome = e.code().name();
                        }
                        outcomes
                            .computeIfAbsent(
                                (System.nanoTime() - start < 12e9 ? "first 12 s " : "later ")
                                    + outcome,
                                k -> new LongAdder())
                            .increment();
                      }
                    }));
      }
      for (Thread thread : threads) thread.join();
      System.out.println(outcomes);
      long idle = System.nanoTime();
      int failed = 0;
      for (; failed < 9; failed++) {
        try {
          client.put("photos", PutOp.of("small", 1, "e"));
          break;
        } catch (QuarryException e) {
          System.out.println(e.getMessage());
        }
      }
      System.out.printf(
          "with no other call unfinished, %d small puts failed, over %.0f s%n",
          failed, (System.nanoTime() - idle) / 1e9);
      System.exit(failed == 0 ? 0 : 10);
    }
  }
}
