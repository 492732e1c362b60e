package quarry.meta.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.storage.Calls;
import quarry.meta.storage.CrashDisk;

/**
 * Random appends, truncations, resets, compactions and restarts, with power cut before every sync.
 * What is left must open, and be the log as it was at some step since the last acknowledgement.
 */
@Tag("slow")
class LogPowerCutTest {
  private record State(Position base, Position last) {}

  private record Link(Entry entry, Position previous) {}

  @TempDir Path temp;
  private final List<State> history = new ArrayList<>();
  private final Map<Position, Link> links = new HashMap<>();
  private final AtomicInteger acknowledged = new AtomicInteger();
  private final List<Throwable> failures = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void everyPowerCutKeepsWhatWasAcknowledged(int seed) throws IOException {
    Random random = new Random(seed);
    boolean voter = seed % 3 != 0;
    LogOptions options = new LogOptions(4096, 1000, voter);
    Path root = Files.createDirectory(temp.resolve("live"));
    try (CrashDisk disk = new CrashDisk(root, temp, seed)) {
      FileLog.create(disk, root.resolve("log"));
      disk.startCutting(acknowledged::get);
      for (int run = 0; run < 3; run++) {
        try (FileLog log = Logs.open(root.resolve("log"), options, disk, failures::add)) {
          remember(log);
          for (int i = 0; i < 40; i++) {
            step(log, random, voter);
          }
          assertMatchesModel(log);
        }
      }
      assertThat(failures).isEmpty();
      assertThat(disk.images()).hasSizeGreaterThan(50);
      for (CrashDisk.Image image : disk.images()) {
        check(image);
      }
    }
  }

  private void step(FileLog log, Random random, boolean voter) {
    long base = log.base().getIndex();
    long last = log.last().getIndex();
    switch (random.nextInt(24)) {
      case 0, 1 -> log.truncateAfter(random.nextLong(base, last + 1));
      case 2 -> log.reset(Segment.position(random.nextLong(1, last + 9), 1, random.nextLong()));
      case 3, 4, 5 -> log.compact(random.nextLong(base, last + 1), random.nextInt(2000));
      default -> {
        Entry entry = Logs.after(log.last(), random.nextInt(1500), random);
        links.put(Logs.positionOf(entry), new Link(entry, log.last()));
        log.append(entry);
      }
    }
    remember(log);
    if (voter && random.nextInt(4) == 0) {
      Calls.finish(log::sync);
      acknowledged.set(history.size() - 1);
    }
  }

  private void remember(FileLog log) {
    history.add(new State(log.base(), log.last()));
  }

  private void check(CrashDisk.Image image) throws IOException {
    try (FileLog log = Logs.open(image.folder().resolve("log"))) {
      assertThat(history.subList(image.acknowledged(), history.size()))
          .as("%s holds (%s, %s]", image, log.base(), log.last())
          .anyMatch(
              state ->
                  state.last().equals(log.last())
                      && state.base().getIndex() >= log.base().getIndex());
      assertMatchesModel(log);
    }
  }

  private void assertMatchesModel(FileLog log) {
    List<Entry> expected = new ArrayList<>();
    for (Position at = log.last(); !at.equals(log.base()); ) {
      assertThat(log.positionAt(at.getIndex())).isEqualTo(at);
      Link link = Objects.requireNonNull(links.get(at));
      expected.addFirst(link.entry());
      at = link.previous();
    }
    assertThat(Logs.readAll(log)).isEqualTo(expected);
    assertThat(log.membershipEntries())
        .isEqualTo(expected.stream().filter(e -> e.getKind() == Entry.Kind.MEMBERSHIP).toList());
  }
}
