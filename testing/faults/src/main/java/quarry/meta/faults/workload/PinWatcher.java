package quarry.meta.faults.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import quarry.meta.archive.Archive;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;

/**
 * Judges the gaps in which the archive has the entries, and no base. Each is excused only by a pin
 * that its node no longer had when the archiver gave it up. Thread-safe.
 */
final class PinWatcher implements Actor {
  /** Less than an archiver needs to start, so it sees every pin. */
  static final Duration PERIOD = Duration.ofMillis(100);

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** This looks more often than a {@link GapWatcher}, so they share what it has seen. */
  final WholeGaps gaps = new WholeGaps();

  private final Path folder;
  private final Session session;
  private final Map<Long, String> awaited = new HashMap<>();
  private final Map<Long, CompletableFuture<Boolean>> wasStillHeld = new TreeMap<>();

  PinWatcher(Path folder, Session session) {
    this.folder = folder;
    this.session = session.withTimeout(TIMEOUT);
  }

  @Override
  public void step() {
    look();
  }

  /** Whether the archiver has yet to copy a base whose node holds it. */
  boolean isWaiting() {
    Archive archive = look();
    return archive.awaitedPins().entrySet().stream()
        .anyMatch(pin -> lacksBase(archive, pin.getKey()) && isHeld(pin.getValue()).join());
  }

  synchronized List<String> problems() {
    Archive archive = look();
    List<String> problems = new ArrayList<>();
    wasStillHeld.forEach(
        (index, held) -> {
          if (held.join()) {
            problems.add("the pin at index " + index + " was given up, and its node still had it");
          }
        });
    Stream.concat(Stream.of(archive.firstMoment().index()), gaps.in(archive).keySet().stream())
        .filter(at -> lacksBase(archive, at) && !wasStillHeld.containsKey(at))
        // Its node is gone, and the lease has not run out. See isWaiting.
        .filter(at -> !awaited.containsKey(at))
        .forEach(
            at -> problems.add("there is no base at index " + at + ", and no pin was lost there"));
    return problems;
  }

  private synchronized Archive look() {
    Archive archive = open();
    gaps.in(archive);
    Map<Long, String> now = archive.awaitedPins();
    awaited.forEach(
        (index, token) -> {
          if (!now.containsKey(index) && lacksBase(archive, index)) {
            wasStillHeld.put(index, isHeld(token));
          }
        });
    awaited.clear();
    awaited.putAll(now);
    return archive;
  }

  private CompletableFuture<Boolean> isHeld(String token) {
    Snapshot snapshot = session.resumeSnapshot(token);
    return snapshot
        .scanPage(snapshot.ranges().getFirst(), false)
        .handle((_, failure) -> failure == null);
  }

  private static boolean lacksBase(Archive archive, long index) {
    return index >= archive.firstMoment().index()
        && archive.holdsChangesAfter(index)
        && archive.baseFor(index).isEmpty();
  }

  private Archive open() {
    try {
      return Archive.open(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
