package quarry.meta.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.format.SegmentStart;

/** A fuzzer cannot guess checksums, so it either spoils a good segment or has its bytes framed. */
class SegmentFuzzTest {
  private static final SegmentFile FILE = SegmentFile.in(Path.of("log"), 1);
  private static final SegmentFormat FORMAT = new SegmentFormat(7);

  @FuzzTest
  void spoiledBytesGiveAPrefixOrAnError(FuzzedDataProvider data) throws IOException {
    ByteBuffer segment = ByteBuffer.allocate(1024).put(FORMAT.header(1));
    put(segment, SegmentStart.newBuilder().setReset(true).build());
    List<Entry> written = new ArrayList<>();
    Random random = new Random(1);
    for (Position last = Position.getDefaultInstance(); written.size() < 8; ) {
      written.add(Logs.after(last, 40, random));
      put(segment, written.getLast());
      last = Logs.positionOf(written.getLast());
    }
    int sealAt = segment.position();
    put(segment, Empty.getDefaultInstance());
    ByteBuffer seal = ByteBuffer.allocate(SegmentFormat.FRAME_BYTES).put(0, segment, sealAt, 16);
    while (data.remainingBytes() > 0) {
      segment.put(data.consumeInt(0, 1000), data.consumeBytes(data.consumeInt(1, 24)));
    }
    try {
      List<Entry> read = scan(segment.clear());
      boolean sealed = segment.slice(sealAt, SegmentFormat.FRAME_BYTES).equals(seal);
      assertThat(read).isEqualTo(sealed ? written : written.subList(0, read.size()));
    } catch (DamagedDataException e) {
      assertThat(e).hasMessageContaining(FILE.path().toString());
    }
  }

  @FuzzTest
  void wellFramedNonsenseGivesConsecutiveEntriesOrAnError(FuzzedDataProvider data)
      throws IOException {
    ByteBuffer segment = ByteBuffer.allocate(4096).put(FORMAT.header(1));
    try {
      while (data.remainingBytes() > 0 && segment.remaining() > 200) {
        // Empty keeps whatever fields it is given.
        put(segment, Empty.parseFrom(data.consumeBytes(data.consumeInt(0, 40))));
      }
      List<Entry> read = scan(segment.flip());
      for (int i = 1; i < read.size(); i++) {
        assertThat(read.get(i).getIndex()).isEqualTo(read.getFirst().getIndex() + i);
      }
    } catch (DamagedDataException | InvalidProtocolBufferException refused) {
      // Any other exception is a finding.
    }
  }

  /** Adds a record that says that all before it was synced. */
  private static void put(ByteBuffer segment, MessageLite body) throws IOException {
    FORMAT.put(segment, body, segment.position(), segment.position());
  }

  private static List<Entry> scan(ByteBuffer segment) throws IOException {
    List<Entry> entries = new ArrayList<>();
    SegmentScan scan = new SegmentScan(FILE, segment);
    SegmentStart start = scan.start();
    if (start != null) {
      scan.entries(start.getIndex() + 1, (entry, bytes) -> entries.add(entry));
    }
    return entries;
  }
}
