package quarry.meta.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.wire.Entry;

class LogTailTest {
  private static final int TAIL_BYTES = 16 << 10;

  private final Random random = new Random(1);
  private final LogTail tail = new LogTail(TAIL_BYTES);

  /** Each entry is at its index. */
  private final List<Entry> log = new ArrayList<>(List.of(Entry.getDefaultInstance()));

  @Test
  void whatItReturnsIsAlwaysWhatTheLogHolds() {
    for (int step = 0; step < 20_000; step++) {
      if (random.nextInt(100) == 0) {
        int kept = Math.max(1, log.size() - random.nextInt(80));
        log.subList(kept, log.size()).clear();
        tail.dropAfter(kept - 1);
      } else if (random.nextInt(2000) == 0) {
        tail.clear();
      }
      append(random.nextInt(random.nextInt(50) == 0 ? TAIL_BYTES : 300));
      int from = Math.max(1, log.size() - 1 - random.nextInt(150));
      List<Entry> found = tail.get(from, log.size() - 1, Integer.MAX_VALUE);
      if (found != null || from == log.size() - 1) {
        assertThat(found).isEqualTo(log.subList(from, log.size()));
      }
    }
  }

  @Test
  void itHoldsAboutItsSizeAndKeepsToTheLimitsOfARead() {
    for (int i = 0; i < 100; i++) {
      append(500);
    }
    assertThat(tail.get(60, 100, Integer.MAX_VALUE)).isNull();
    assertThat(tail.get(80, 95, Integer.MAX_VALUE)).isEqualTo(log.subList(80, 96));
    assertThat(tail.get(80, 95, 1200)).isEqualTo(log.subList(80, 82));
    assertThat(tail.get(80, 95, 1)).isEqualTo(log.subList(80, 81));
  }

  private void append(int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    random.nextBytes(payload);
    log.add(
        Entry.newBuilder().setIndex(log.size()).setPayload(ByteString.copyFrom(payload)).build());
    tail.add(log.getLast());
  }
}
