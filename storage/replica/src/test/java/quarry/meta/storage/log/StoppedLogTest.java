package quarry.meta.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.storage.format.SegmentStart;

/** A rescue hands on every entry after the store's, up to the first that is itself damaged. */
class StoppedLogTest {
  private static final int SEGMENTS = 3;
  private static final int ENTRIES_PER_SEGMENT = 12;

  private record Written(Entry entry, Path file, int from, int to) {}

  @TempDir Path folder;
  private final Random random = new Random(1);
  private final List<Written> log = new ArrayList<>();

  @Test
  void onlyDamageToAnEntryThatTheStoreLacksStopsARescue() throws IOException {
    for (int sequence = 1; sequence <= SEGMENTS; sequence++) {
      writeSegment(sequence, 1);
    }
    for (int round = 0; round < 3000; round++) {
      Written target = log.get(random.nextInt(log.size()));
      byte[] sound = Files.readAllBytes(target.file());
      byte[] bytes = sound.clone();
      int from = round % 4 == 0 ? random.nextInt(60) : random.nextInt(target.to());
      int to = Math.min(target.to(), from + 1 + random.nextInt(round % 2 == 0 ? 600 : 10));
      for (int at = from; at < to; at++) {
        bytes[at] ^= (byte) random.nextInt(1, 256);
      }
      Files.write(target.file(), bytes);
      int stored = random.nextInt(log.size());
      List<Entry> expected =
          log.stream()
              .skip(stored)
              .takeWhile(
                  each ->
                      !each.file().equals(target.file()) || each.to() <= from || each.from() >= to)
              .map(Written::entry)
              .toList();

      List<Entry> found = new ArrayList<>();
      StoppedLog rescue = StoppedLog.replay(folder, positionAt(stored), found::add);

      assertThat(found).as("round %d", round).isEqualTo(expected);
      assertThat(rescue.problems().isEmpty())
          .as("round %d: %s", round, rescue.problems())
          .isEqualTo(stored + found.size() == log.size());
      Files.write(target.file(), sound);
    }
  }

  @Test
  void aSegmentWithoutItsStartStillVoidsTheEntriesThatItReplaced() throws IOException {
    writeSegment(1, 1);
    log.subList(5, log.size()).clear();
    writeSegment(2, 2);
    Written first = log.get(5);
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(first.file()));
    Files.write(first.file(), bytes.put(new byte[first.from()]).array());

    List<Entry> found = new ArrayList<>();
    StoppedLog.replay(folder, positionAt(0), found::add);

    assertThat(found).isEqualTo(log.stream().map(Written::entry).toList());
  }

  @Test
  void aLostFirstSectorIsNoTearThoughNoRecordVouchesForIt() throws IOException {
    writeSegment(1, 1);
    writeSegment(2, 1, _ -> SegmentFormat.HEADER_BYTES);
    Path file = log.getLast().file();
    Files.write(file, ByteBuffer.wrap(Files.readAllBytes(file)).put(new byte[512]).array());

    assertThat(StoppedLog.replay(folder, positionAt(0), _ -> {}).problems())
        .anyMatch(problem -> problem.contains(file + " is damaged"))
        .contains("the log goes on to index 24, but not from index 12");
  }

  @Test
  void aBadSectorInALastEntryOfZerosIsReported() throws IOException {
    writeSegment(1, 1);
    Written last = log.getLast();
    ByteBuffer bytes = ByteBuffer.allocate(16_384).put(Files.readAllBytes(last.file()));
    Entry zeros =
        HashChain.next(
            positionAt(log.size()), 1, Entry.Kind.DATA, ByteString.copyFrom(new byte[10_000]));
    SegmentFormat.fromHeader(bytes, 1, last.file())
        .put(bytes.position(last.to()), zeros, last.to(), last.to());
    PatientRead.Source spoiled =
        (at, length) -> {
          if (at <= 5000 && 5000 < at + length) {
            throw new IOException("Input/output error");
          }
          return bytes.slice(at, length);
        };
    PatientRead read = PatientRead.of(spoiled, bytes.capacity(), Duration.ZERO);

    StoppedLog rescue = StoppedLog.replay(folder, positionAt(0), _ -> {}, _ -> read);

    assertThat(rescue.reached()).isEqualTo(positionAt(log.size()));
    assertThat(rescue.problems()).contains(last.file() + " cannot be read at byte 4096");
  }

  private void writeSegment(int sequence, int term) throws IOException {
    writeSegment(sequence, term, at -> at);
  }

  private void writeSegment(int sequence, int term, IntUnaryOperator durable) throws IOException {
    SegmentFormat format = new SegmentFormat(random.nextLong());
    Path file = SegmentFile.in(folder, sequence).path();
    ByteBuffer bytes = ByteBuffer.allocate(4096).put(format.header(sequence));
    Position base = positionAt(log.size());
    SegmentStart start =
        SegmentStart.newBuilder()
            .setIndex(base.getIndex())
            .setTerm(base.getTerm())
            .setHash(base.getHash())
            .setReset(sequence == 1)
            .build();
    format.put(bytes, start, bytes.position(), bytes.position());
    for (int i = 0; i < ENTRIES_PER_SEGMENT; i++) {
      byte[] payload = new byte[random.nextInt(20, 200)];
      random.nextBytes(payload);
      Entry entry =
          HashChain.next(
              positionAt(log.size()), term, Entry.Kind.DATA, ByteString.copyFrom(payload));
      int from = bytes.position();
      format.put(bytes, entry, from, durable.applyAsInt(from));
      log.add(new Written(entry, file, from, bytes.position()));
    }
    Files.write(file, bytes.array());
  }

  private Position positionAt(int index) {
    return index == 0
        ? Position.getDefaultInstance()
        : HashChain.positionOf(log.get(index - 1).entry());
  }
}
