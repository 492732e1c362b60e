import java.net.URI;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;
import quarry.meta.client.*;

/**
 * Writers keep invariants that hold at every moment; the connector's readers check them, and their
 * freshness.
 */
public class Stress {
  static final int N = 45000;
  static volatile boolean stop;
  static final Map<String, LongAdder> C = new ConcurrentSkipListMap<>();
  static final Map<String, Long> SLOW = new ConcurrentSkipListMap<>();

  static void count(String s) {
    var a = C.computeIfAbsent(s, k -> new LongAdder());
    if (a.sum() == 0 && !s.endsWith("ok")) System.out.println("   first: " + s);
    a.increment();
  }

  interface W {
    void run() throws Exception;
  }

  static final List<Thread> T = new ArrayList<>();

  static void loop(String n, int ms, W w) {
    Thread t =
        new Thread(
            () -> {
              while (!stop) {
                long b = System.nanoTime();
                try {
                  w.run();
                  count(n + " ok");
                } catch (Throwable e) {
                  String m = (e + " " + e.getCause()).replaceAll("\\d+", "#");
                  count(n + " " + m.substring(0, Math.min(260, m.length())));
                }
                SLOW.merge(n, (System.nanoTime() - b) / 1000000, Math::max);
                try {
                  Thread.sleep(ms);
                } catch (Exception e) {
                }
              }
            });
    t.start();
    T.add(t);
  }

  static void must(boolean b, String s) {
    if (!b) {
      System.out.println("WRONG " + s);
      throw new Error("WRONG " + s);
    }
  }

  public static void main(String[] a) throws Exception {
    Configuration conf = new Configuration();
    for (String s : a) conf.set(s.split("=", 2)[0], s.split("=", 2)[1]);
    var b =
        QuarryClient.builder(List.of(conf.get("fs.s3a.quarry.seeds").split(",")))
            .credentials(java.nio.file.Path.of(conf.get("fs.s3a.quarry.credentials")));
    QuarryClient c = b.build(), idle = b.build();
    for (int i = 0; i < N; i += 500) {
      List<Op> ops = new ArrayList<>();
      for (int j = i; j < i + 500; j++) ops.add(PutOp.of("t/d" + j % 30 + "/f" + j, 0, "e"));
      c.batch("lake", ops);
    }
    for (int i = 0; i < 50; i++) c.put("lake", PutOp.of("x/p-" + i, 0, "e"));
    c.put("lake", PutOp.of("x/p", 1, "e"));
    c.put("lake", PutOp.of("t/d0/token", 0, "e"));
    FileSystem fs = FileSystem.newInstance(URI.create("s3a://lake/"), conf);
    AtomicLong acked = new AtomicLong();
    Random r = new Random();
    loop(
        "move",
        10,
        () -> {
          long n = acked.get();
          String from = "t/d" + n * 7 % 30 + "/token", to = "t/d" + (n + 1) * 7 % 30 + "/token";
          boolean doubt = false;
          while (true)
            try {
              c.batch(
                  "lake",
                  List.of(
                      DeleteOp.of(from).ifMatch(n == 0 ? "e" : "e" + n),
                      PutOp.of(to, n + 1, "e" + (n + 1))));
              break;
            } catch (OutcomeUnknownException e) {
              doubt = true;
              count("move unknown");
            } catch (UnavailableException e) {
              count("move unavailable");
            } catch (QuarryException e) {
              must(doubt, "move " + e);
              break;
            }
          acked.set(n + 1);
        });
    boolean[] file = {true};
    loop(
        "flip",
        10,
        () -> {
          boolean f = file[0];
          file[0] = !f;
          c.rename("lake", f ? RenameOp.of("x/p", "x/p/in") : RenameOp.of("x/p/in", "x/p"));
        });
    loop(
        "idleput",
        47000,
        () ->
            idle.withTimeout(java.time.Duration.ofSeconds(4))
                .put("lake", PutOp.of("idle", 0, "e")));
    loop(
        "newclient",
        1500,
        () -> {
          try (var n = b.build()) {
            if (r.nextBoolean()) n.put("lake", PutOp.of("new", 0, "e"));
            else n.stat("lake", "new");
          }
        });
    for (int pause : new int[] {0, 150})
      loop(
          "tree" + pause,
          500,
          () -> {
            long n = acked.get(), tok = 0;
            Set<Path> all = new HashSet<>();
            var it = fs.listFiles(new Path("/t"), true);
            while (it.hasNext()) {
              var s = it.next();
              must(all.add(s.getPath()), "repeat");
              if (all.size() % 1000 == 0) Thread.sleep(pause);
              if (s.getPath().getName().equals("token")) {
                tok++;
                must(s.getLen() >= n, "stale tree");
              }
            }
            must(all.size() == N + 1 && tok == 1, "tree " + all.size() + " " + tok);
          });
    loop(
        "glob",
        200,
        () -> {
          long n = acked.get();
          var g = fs.globStatus(new Path(r.nextBoolean() ? "/t/*/token" : "/t/d*/tok*"));
          must(g.length == 1 && g[0].getLen() >= n, "glob " + g.length);
        });
    loop(
        "sum",
        200,
        () -> {
          long n = acked.get();
          var s = fs.getContentSummary(new Path("/t"));
          must(
              s.getFileCount() == N + 1 && s.getLength() >= n && s.getDirectoryCount() == 31,
              "sum " + s);
        });
    loop(
        "dir",
        100,
        () -> {
          int n = fs.listStatus(new Path("/t/d" + r.nextInt(30))).length;
          must(n == 1500 || n == 1501, "dir " + n);
        });
    loop("drop", 1000, () -> must(fs.listFiles(new Path("/t"), true).hasNext(), "drop"));
    loop(
        "kind",
        20,
        () -> {
          Path p = new Path("/x/p");
          must(
              fs.exists(p)
                  && fs.listStatus(p).length == 1
                  && fs.getContentSummary(p).getLength() == 1
                  && fs.globStatus(p).length == 1
                  && !fs.exists(new Path("/t/d1/f")),
              "kind");
        });
    new java.io.File("started").createNewFile();
    System.in.read();
    stop = true;
    long end = System.currentTimeMillis() + 15000;
    for (Thread t : T) t.join(Math.max(1, end - System.currentTimeMillis()));
    C.forEach((k, v) -> System.out.println(v + " " + k));
    System.out.println("slowest ms " + SLOW);
    System.exit(C.keySet().stream().anyMatch(k -> k.contains("WRONG")) ? 1 : 0);
  }
}
