package quarry.meta.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.format.SegmentStart;

/** The end of a log that lost power: what is damage there, and what is a torn write. */
class LogEndTest {
  private static final int SECTOR = 512;
  private static final SegmentFormat FORMAT = new SegmentFormat(7);

  @TempDir Path folder;
  private final Random random = new Random(1);
  private final ByteBuffer segment = ByteBuffer.allocate(16 << 10).put(FORMAT.header(1));
  private Position last = Position.getDefaultInstance();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyFlippedBitOfTheLastRecordIsDamage(boolean filled) throws IOException {
    int synced = writeSynced(3);
    append(700, synced);
    for (int bit = 8 * synced; bit < 8 * segment.position(); bit++) {
      byte[] bytes = file(filled);
      bytes[bit / 8] ^= (byte) (1 << bit % 8);
      assertThatThrownBy(() -> scan(bytes)).isInstanceOf(DamagedDataException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGarbledLastBlockIsDamageAtAStartAndInARescue(boolean filled) throws IOException {
    writeSynced(45);
    byte[] bytes = file(filled);
    for (int at = 4096; at < segment.position(); at++) {
      bytes[at] = (byte) random.nextInt();
    }
    Path file = Files.write(SegmentFile.in(folder, 1).path(), bytes);

    assertThatThrownBy(() -> Logs.open(folder)).isInstanceOf(DamagedDataException.class);
    assertThat(file).hasBinaryContent(bytes);
    assertThat(StoppedLog.replay(folder, Position.getDefaultInstance(), _ -> {}).problems())
        .anyMatch(problem -> problem.contains("is damaged at byte"));
  }

  /** The first write after a start includes the segment's first record, in a bare file. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void anySectorsOfAnUnsyncedWriteMayBeMissingFromAFileOfAnyLength(int syncedEntries)
      throws IOException {
    int synced = syncedEntries == 0 ? SegmentFormat.HEADER_BYTES : writeSynced(syncedEntries);
    if (syncedEntries == 0) {
      begin();
    }
    for (int payload : new int[] {10, 1500, 0, 300, 600}) {
      append(payload + random.nextInt(40), synced);
    }
    int first = synced / SECTOR;
    int sectors = (segment.position() - 1) / SECTOR + 1 - first;
    for (int missing = 0; missing < 1 << sectors; missing++) {
      byte[] bytes = file(true);
      for (int sector = first; sector < first + sectors; sector++) {
        if ((missing >> (sector - first) & 1) != 0) {
          Arrays.fill(bytes, Math.max(synced, sector * SECTOR), (sector + 1) * SECTOR, (byte) 0);
        }
      }
      assertThat(scan(bytes)).isGreaterThanOrEqualTo(syncedEntries);
      for (int length = synced; length <= segment.position(); length += 1 + random.nextInt(40)) {
        assertThat(scan(Arrays.copyOf(bytes, length))).isGreaterThanOrEqualTo(syncedEntries);
      }
    }
  }

  @Test
  void aRecordMayBeTornWhereverItLiesInItsSectors() throws IOException {
    for (int padding = 0; padding < SECTOR + 20; padding++) {
      segment.clear().put(new byte[segment.capacity()]).clear().put(FORMAT.header(1));
      last = Position.getDefaultInstance();
      begin();
      append(padding, segment.position());
      int synced = segment.position();
      append(SECTOR, synced);
      for (int at = synced; at < segment.position(); at += SECTOR - at % SECTOR) {
        byte[] bytes = file(true);
        Arrays.fill(bytes, at, at + SECTOR - at % SECTOR, (byte) 0);
        assertThat(scan(bytes)).isPositive();
      }
    }
  }

  @Test
  void aFlippedBitBesideACallersZerosIsDamage() throws IOException {
    int synced = writeSynced(3);
    byte[] payload = new byte[3 * SECTOR];
    payload[payload.length - 1] = 'z';
    put(HashChain.next(last, 9, Entry.Kind.DATA, ByteString.copyFrom(payload)), synced);
    for (int bit = 8 * synced; bit < 8 * segment.position(); bit++) {
      byte[] bytes = file(true);
      bytes[bit / 8] ^= (byte) (1 << bit % 8);
      assertThatThrownBy(() -> scan(bytes), "bit %d", bit).isInstanceOf(DamagedDataException.class);
    }
  }

  /** A frame begins with the zeros of its length, which may be all that it has in a sector. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFlippedBitInAFrameThatBeginsAtASectorsEndIsDamage(int inFirstSector) throws IOException {
    int synced = writeSyncedUpTo(SECTOR - inFirstSector);
    append(100, synced);
    for (int bit = 8 * synced; bit < 8 * segment.position(); bit++) {
      byte[] bytes = file(true);
      bytes[bit / 8] ^= (byte) (1 << bit % 8);
      assertThatThrownBy(() -> scan(bytes), "bit %d", bit).isInstanceOf(DamagedDataException.class);
    }
  }

  @Test
  void aLostSectorThatHeldOneBitOfAFrameIsStillATear() throws IOException {
    int synced = writeSyncedUpTo(SECTOR - 3);
    append(300, synced);
    byte[] bytes = file(true);
    assertThat(bytes[SECTOR - 1]).isOne();
    bytes[SECTOR - 1] = 0;

    assertThat(scan(bytes)).isEqualTo(1);
  }

  @Test
  void aLostSectorThatHeldOneBitIsStillATear() throws IOException {
    int synced = writeSynced(3);
    byte[] payload = new byte[3 * SECTOR];
    payload[SECTOR + SECTOR / 2] = 1;
    payload[payload.length - 1] = 'z';
    put(HashChain.next(last, 9, Entry.Kind.DATA, ByteString.copyFrom(payload)), synced);
    byte[] bytes = file(true);
    bytes[segment.position() - SECTOR - SECTOR / 2] = 0;

    assertThat(scan(bytes)).isEqualTo(3);
  }

  @Test
  void aStrayBitAfterTheLastRecordCostsNothing() throws IOException {
    int synced = writeSynced(3);
    for (int at = synced; at < synced + SECTOR; at++) {
      byte[] bytes = file(true);
      bytes[at] = 4;
      assertThat(scan(bytes)).isEqualTo(3);
    }
  }

  @Test
  @ExpectedToFail("journal/bugs/damaged-log-end-passes-for-a-tear.md")
  void aLastBlockThatReadsAsZerosIsDamage() throws IOException {
    writeSynced(45);
    byte[] bytes = file(true);
    Arrays.fill(bytes, 4096, bytes.length, (byte) 0);

    assertThatThrownBy(() -> scan(bytes)).isInstanceOf(DamagedDataException.class);
  }

  @Test
  void aWriteThatStoppedWithinASectorIsATear() throws IOException {
    int synced = writeSynced(2);
    append(100, synced);
    byte[] bytes = file(true);
    Arrays.fill(bytes, synced + 50, bytes.length, (byte) 0);

    assertThat(scan(bytes)).isEqualTo(2);
  }

  private void begin() throws IOException {
    put(SegmentStart.newBuilder().setReset(true).build(), SegmentFormat.HEADER_BYTES);
  }

  /** Begins the segment, syncs after each entry, and returns where they end. */
  private int writeSynced(int entries) throws IOException {
    begin();
    for (int i = 0; i < entries; i++) {
      append(100, segment.position());
    }
    return segment.position();
  }

  /** Begins the segment with one synced entry that ends at an offset. */
  private int writeSyncedUpTo(int offset) throws IOException {
    begin();
    int framing = SegmentFormat.recordBytes(Logs.after(last, 200, random)) - 200;
    append(offset - segment.position() - framing, segment.position());
    assertThat(segment.position()).isEqualTo(offset);
    return offset;
  }

  private void append(int payloadBytes, int synced) throws IOException {
    Entry entry = Logs.after(last, payloadBytes, random);
    last = Logs.positionOf(entry);
    put(entry, synced);
  }

  private void put(MessageLite body, int synced) throws IOException {
    FORMAT.put(segment, body, segment.position(), synced);
  }

  private byte[] file(boolean filled) {
    return Arrays.copyOf(segment.array(), filled ? segment.capacity() : segment.position());
  }

  /** Returns how many entries are kept. */
  private int scan(byte[] bytes) throws IOException {
    List<Entry> entries = new ArrayList<>();
    SegmentScan scan = new SegmentScan(SegmentFile.in(folder, 1), ByteBuffer.wrap(bytes));
    if (scan.start() != null) {
      scan.entries(1, (entry, _) -> entries.add(entry));
    }
    return entries.size();
  }
}
