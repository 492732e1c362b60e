package quarry.meta.ledgerview.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.WholeFile;
import quarry.meta.follow.WallClock;
import quarry.meta.follow.WitnessedTime.Dispute;

/**
 * Keeps a mirror's disputes of the log's time in a file until its database has them, for the next
 * mirror that starts with the same folder. For one thread.
 */
public final class ClockNotes {
  private static final Logger LOG = LoggerFactory.getLogger(ClockNotes.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final String SUFFIX = ".txt";

  private final WallClock clock;

  /** Each run has its own, since two mirrors may share the folder. */
  private final Path file;

  /** Other runs' files, which stay until this run's file or the database has their disputes. */
  private final List<Path> inherited = new ArrayList<>();

  private List<Dispute> noted = List.of();

  /**
   * Gives the clock what earlier runs have left. Call it before the meter starts.
   *
   * @param subject names the cluster and the database
   */
  public ClockNotes(WallClock clock, Path folder, String subject) throws IOException {
    this.clock = clock;
    String prefix = "quarry-meta-disputes-" + UUID.nameUUIDFromBytes(subject.getBytes(UTF_8)) + "-";
    this.file = folder.resolve(prefix + UUID.randomUUID() + SUFFIX);
    for (Path note : DurableFiles.list(folder)) {
      String name = note.getFileName().toString();
      if (name.startsWith(prefix) && name.endsWith(SUFFIX)) {
        inherit(note);
      }
    }
  }

  private void inherit(Path note) {
    try {
      clock.inherit(Files.readAllLines(note).stream().map(ClockNotes::parse).toList());
      inherited.add(note);
    } catch (NoSuchFileException stored) {
      // Its mirror is running, and has just reached the database.
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("{} may tell of wrong clocks, but cannot be read: {}", note, e.toString());
    }
  }

  private static Dispute parse(String line) {
    String[] times = line.split(" ", -1);
    if (times.length != 2) {
      throw new IllegalArgumentException("a line does not have two times");
    }
    return new Dispute(Long.parseLong(times[0]), Long.parseLong(times[1]));
  }

  /** Returns only by throwing. */
  void repeat() throws InterruptedException {
    boolean hasFailed = false;
    while (true) {
      try {
        note();
        hasFailed = false;
      } catch (IOException e) {
        if (!hasFailed && !Thread.currentThread().isInterrupted()) {
          LOG.warn("Only the database can keep the clock's disputes: {}", e.toString());
        }
        hasFailed = true;
      }
      Thread.sleep(INTERVAL);
    }
  }

  /** Brings the file up to date. There is none while nothing is disputed. */
  public void note() throws IOException {
    List<Dispute> now = clock.unstoredDisputes();
    if (!now.equals(noted)) {
      if (now.isEmpty()) {
        Files.deleteIfExists(file);
      } else {
        WholeFile.PRIVATE.writeText(
            file, now.stream().map(it -> it.fromMs() + " " + it.toMs() + "\n").collect(joining()));
      }
      noted = now;
    }
    while (!inherited.isEmpty()) {
      Files.deleteIfExists(inherited.removeLast());
    }
  }
}
