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
  private static final Pattern DISK_READS =
      Pattern.compile("^quarry_meta_uncached_reads_total (\\S+)", Pattern.MULTILINE);

  /** A path, and what a listener logs when it takes it. A short run may miss some. */
  private record Route(String name, String logged, boolean mayBeMissed) {}

  private static final List<Route> PATHS =
      List.of(
          new Route("flushes", "Flushed into level", false),
          new Route("merges into the base", "Merged a run into level 2", false),
          new Route("merges above the base", "Merged a run into level 1", true),
          new Route("buffers copied for pins", "Copied a pin's buffers", false),
          new Route("copies begun from voters", "copies the checkpoint .* from voter-", true),
          new Route("copies begun from listeners", "copies the checkpoint .* from listener-", true),
          new Route("conversions begun", "Converting the RocksDB store", true),
          new Route("checkpoints installed", "installed the checkpoint", true));

  private final Rig rig;
  private final HttpClient http = HttpClient.newHttpClient();
  private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor();
  private final Map<String, Long> lastSeen = new HashMap<>();
  private long diskReads;

  public Coverage(Rig rig) {
    this.rig = rig;
    var _ =
        poller.scheduleWithFixedDelay(
            () -> rig.listeners.forEach(this::poll), 0, POLL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Prints the counts, and returns whether every path that no run should miss was taken. */
  public boolean report(PrintWriter out) throws IOException {
    poller.close();
    out.println("The listeners' stores reached:");
    out.printf("  %-28s %,9d%n", "reads that waited for a disk", diskReads);
    boolean complete = diskReads > 0;
    for (Route path : PATHS) {
      Pattern logged = Pattern.compile(path.logged);
      long count = 0;
      for (String id : rig.listeners) {
        try (Stream<String> lines = Files.lines(rig.process(id).log(), ISO_8859_1)) {
          count += lines.filter(line -> logged.matcher(line).find()).count();
        }
      }
      out.printf("  %-28s %,9d%n", path.name, count);
      complete &= count > 0 || path.mayBeMissed;
    }
    return complete;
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
      Matcher counter =
          DISK_READS.matcher(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
      if (counter.find()) {
        long now = (long) Double.parseDouble(counter.group(1));
        long before = lastSeen.getOrDefault(id, 0L);
        diskReads += now < before ? now : now - before;
        lastSeen.put(id, now);
      }
    } catch (IOException down) {
      // The count is a lower bound.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
