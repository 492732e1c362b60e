package quarry.meta.namespace.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Payloads that are read through a window. */
class LargePayloadTest {
  @Test
  void packedOrPlainItComesBackWholeAndIsRefusedIfCutShort() {
    for (boolean packs : new boolean[] {true, false}) {
      Payload payload = payload(packs);
      ByteString encoded = payload.encode();
      assertThat(Payload.plainBytes(encoded) > encoded.size()).isEqualTo(packs);

      assertThat(Payload.decode(encoded).encode().equals(encoded)).isTrue();
      assertThat(Payload.totalsOf(encoded)).isEqualTo(payload.totals());
      assertThatThrownBy(() -> Payload.decode(encoded.substring(0, encoded.size() - 50_000)))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void toApplyItGivesTheSameRowsAndKeepsOnlyTheHeadsOfOldValues() {
    Payload payload = payload(true);

    Payload applied = Payload.decodeToApply(payload.encode());

    assertThat(applied.effects()).hasSameSizeAs(payload.effects());
    for (int i = 0; i < payload.effects().size(); i++) {
      assertThat(applied.effects().get(i).toRow())
          .usingRecursiveComparison()
          .isEqualTo(payload.effects().get(i).toRow());
      byte[] old = payload.effects().get(i).before();
      assertThat(applied.effects().get(i).before())
          .isEqualTo(old == null ? null : Arrays.copyOf(old, Math.min(old.length, 128)));
    }
    assertThat(applied.events()).isEqualTo(payload.events());
  }

  @Test
  void aPackedOneIsNeverWholeInTheHeap() {
    ByteString encoded = payload(true).encode();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Payload.totalsOf(encoded);
    long before = threads.getCurrentThreadAllocatedBytes();

    Payload.totalsOf(encoded);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before)
        .isLessThan(Payload.plainBytes(encoded) / 2);
  }

  private static Payload payload(boolean packs) {
    Random random = new Random(1);
    List<Effect> effects = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      byte[] before = bytes(random, i == 100 ? 400_000 : 1 + random.nextInt(9000));
      byte[] after = packs ? Arrays.copyOf(before, 5000) : bytes(random, 5000);
      RowKey key = new RowKey(bytes(random, 1 + random.nextInt(1000)));
      effects.add(new Effect(key, i % 3 == 0 ? null : before, i % 3 == 1 ? null : after));
    }
    List<SessionEvent> events = List.of(new SessionEvent.Opened(7));
    return new Payload(new Totals(1, 2, 3, 4, 5), effects, events, PayloadExtension.EMPTY);
  }

  private static byte[] bytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
