package quarry.meta.faults.inject;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Steps nodes' wall clocks, through libfaketime. Their monotonic clocks are left alone. */
final class Clocks {
  /**
   * Within the 5 s in which two clocks agree, past the minute at which a leader hands over, and
   * short of the 15 minutes at which S3 refuses a signature.
   */
  private static final List<Integer> STEP_SECONDS = List.of(-600, -70, -4, 4, 70, 600);

  /** The library keeps an offset until the second after next. */
  private static final Duration CACHED = Duration.ofSeconds(2);

  private final Path dir;
  private final @Nullable Path library;
  private boolean stepped;
  private int steps;

  Clocks(Path dir, @Nullable Path library) {
    this.dir = dir;
    this.library = library;
  }

  /** Puts a node's command under a clock of its own. */
  List<String> wrap(String id, List<String> command) {
    if (library == null) {
      return command;
    }
    set(id, 0);
    List<String> wrapped =
        new ArrayList<>(
            List.of(
                "env",
                "LD_PRELOAD=" + library,
                "FAKETIME_TIMESTAMP_FILE=" + file(id),
                "FAKETIME_CACHE_DURATION=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0",
                "FAKETIME_DISABLE_SHM=1",
                "NO_FAKE_STAT=1"));
    wrapped.addAll(command);
    return wrapped;
  }

  /**
   * One voter at a time, so that those that are up never have a majority of wrong clocks. Every
   * other step is the leader's, whose clock matters most.
   */
  Injury step(Episode episode) throws InterruptedException {
    if (stepped) {
      return Injury.survivable(List.of(), () -> {});
    }
    stepped = true;
    String voter = steps++ % 2 == 0 ? episode.leader() : episode.any(episode.rig.voters);
    List<String> ids = List.of(voter, episode.any(episode.rig.listeners));
    List<String> details = new ArrayList<>();
    for (String id : ids) {
      int seconds = episode.any(STEP_SECONDS);
      set(id, seconds);
      details.add("%s %+d s".formatted(id, seconds));
    }
    Thread.sleep(CACHED);
    return Injury.survivable(
        details,
        () -> {
          ids.forEach(id -> set(id, 0));
          Thread.sleep(CACHED);
          stepped = false;
        });
  }

  private void set(String id, int seconds) {
    try {
      Path next = Files.writeString(dir.resolve("clock.next"), "%+d\n".formatted(seconds));
      Files.move(next, file(id), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path file(String id) {
    return dir.resolve(id + ".clock");
  }
}
