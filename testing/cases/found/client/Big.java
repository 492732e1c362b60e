import java.time.Duration;
import java.util.*;
import quarry.meta.client.*;

/**
 * One batch of the given number of 4 KiB bodies, with 40 s to do it, and a small put every second.
 */
public class Big {
  public static void main(String[] a) throws Exception {
    Session c = QuarryClient.connect(a[0]).withTimeout(Duration.ofSeconds(40));
    c.put("data", PutOp.of("probe", 1, "e"));
    List<PutOp> ops = new ArrayList<>();
    for (int i = 0; i < Integer.parseInt(a[1]); i++)
      ops.add(PutOp.of("k" + i, 4096, "e").body(new byte[4096]));
    long t = System.nanoTime();
    var batch = c.async().batch("data", ops).handle((r, e) -> e == null ? "ok" : e.getMessage());
    int ok = 0, failed = 0;
    while (!batch.isDone()) {
      try {
        c.withTimeout(Duration.ofSeconds(10)).put("data", PutOp.of("small", 1, "e"));
        ok++;
      } catch (QuarryException e) {
        failed++;
      }
      Thread.sleep(500);
    }
    System.out.printf(
        "%s after %d ms; small puts: %d done, %d failed%n",
        batch.join(), (System.nanoTime() - t) / 1000000, ok, failed);
    System.exit(0);
  }
}
