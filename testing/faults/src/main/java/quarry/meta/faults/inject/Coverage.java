package quarry.meta.faults.inject;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Counts how often the listeners' stores took each path, from their logs and metrics. */
public final class Coverage implements AutoCloseable {
  private static final Duration POLL = Duration.ofSeconds(1);

  /** A path, and the metric that rises when a listener takes it. */
  private record Metric(String name, String metric, boolean needsRouting) {}

  /** Reads are routed by range only if at least half of the listeners have a small pool. */
  private static final List<Metric> METRICS =
      List.of(
          new Metric("reads that waited for a disk", "uncached_reads_total", false),
          new Metric("key ranges learned", "routed_ranges", true),
          new Metric("key ranges taken into memory", "kept_ranges", true),
          new Metric("maps of key ranges fetched", "range_fetches_total", true));

  /** A path, and what a listener logs when it takes it. A short run may miss some. */
  private record Route(String name, String logged, boolean mayBeMissed) {}

  private static final List<Route> PATHS =
      List.of(
          new Route("flushes", "Flushed into ", false),
          new Route("merges into the base", "Merged into the base", false),
          new Route("merges above the base", "Merged into level", true),
          new Route("buffers copied for pins", "Copied a pin's buffers", false),
          new Route("copies begun from voters", "copies the checkpoint .* from voter-", true),
          new Route("copies begun from listeners", "copies the checkpoint .* from listener-", true),
          new Route("conversions begun", "Converting the RocksDB store", true),
          new Route("checkpoints installed", "installed the checkpoint", true));

  private final Rig rig;
  private final HttpClient http = HttpClient.newHttpClient();
  private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor();
  private final Map<String, Long> lastSeen = new HashMap<>();
  private final Map<Metric, Long> rises = new HashMap<>();

  public Coverage(Rig rig) {
    this.rig = rig;
    var _ =
        poller.scheduleWithFixedDelay(
            () -> rig.listeners.forEach(this::poll), 0, POLL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Prints the counts, and returns whether every path that no run should miss was taken. */
  public boolean report(PrintWriter out, boolean routed) throws IOException {
    poller.close();
    out.println("The listeners' stores reached:");
    boolean complete = true;
    for (Metric path : METRICS) {
      long count = rises.getOrDefault(path, 0L);
      out.printf("  %-28s %,9d%n", path.name, count);
      complete &= count > 0 || (path.needsRouting && !routed);
    }
    long maps = countLines(rig.voters, "Revising the key ranges: OK");
    out.printf("  %-28s %,9d%n", "maps of key ranges logged", maps);
    complete &= maps > 1 || !routed;
    for (Route path : PATHS) {
      long count = countLines(rig.listeners, path.logged);
      out.printf("  %-28s %,9d%n", path.name, count);
      complete &= count > 0 || path.mayBeMissed;
    }
    return complete;
  }

  private long countLines(List<String> nodes, String regex) throws IOException {
    Pattern logged = Pattern.compile(regex);
    long count = 0;
    for (String id : nodes) {
      try (Stream<String> lines = Files.lines(rig.process(id).log(), ISO_8859_1)) {
        count += lines.filter(line -> logged.matcher(line).find()).count();
      }
    }
    return count;
  }

  @Override
  public void close() {
    poller.close();
    http.shutdownNow();
  }

  private void poll(String id) {
    URI metrics = URI.create(rig.cluster.describe().node(id).http() + "/metrics");
    try {
      HttpRequest request = HttpRequest.newBuilder(metrics).timeout(POLL).build();
      String page = http.send(request, HttpResponse.BodyHandlers.ofString()).body();
      for (Metric path : METRICS) {
        Matcher value =
            Pattern.compile("(?m)^quarry_meta_" + path.metric + " (\\S+)").matcher(page);
        if (value.find()) {
          long now = (long) Double.parseDouble(value.group(1));
          long before = lastSeen.getOrDefault(id + path.metric, 0L);
          // A counter falls only when its node restarts.
          long afterFall = path.metric.endsWith("_total") ? now : 0;
          rises.merge(path, now < before ? afterFall : now - before, Long::sum);
          lastSeen.put(id + path.metric, now);
        }
      }
    } catch (IOException down) {
      // The count is a lower bound.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
