package quarry.meta.namespace.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.protocol.wire.ErrorCode;

class PackedSessionTest {
  private static final long NOW_MS = 1_800_000_000_000L;

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 200})
  void itHoldsWhatALeadersSessionDoesInAnyOrderOfAnswers(int window) {
    Random random = new Random(window);
    StoredSession expected = new StoredSession();
    PackedSession packed = new PackedSession();
    expected.claim("owner");
    packed.claim("owner");
    for (long first = 1; first < 3000; first += window + random.nextInt(3)) {
      List<Long> sequences =
          new ArrayList<>(LongStream.range(first, first + window).boxed().toList());
      Collections.shuffle(sequences, random);
      for (long sequence : sequences) {
        Outcome outcome =
            random.nextBoolean()
                ? new Outcome(ErrorCode.OK, random.nextLong(), NOW_MS + random.nextInt())
                : Outcome.refused(ErrorCode.NO_SUCH_KEY);
        LoggedOutcome answer = new LoggedOutcome(sequence, outcome, first);
        long settledBelow = Math.max(0, first - random.nextInt(3 * window));
        expected.add(answer, settledBelow);
        packed.add(answer, settledBelow);
        assertThat(packed.unpack().encode()).isEqualTo(expected.encode());
      }
      packed = random.nextInt(10) == 0 ? PackedSession.of(expected) : packed;
    }
  }

  @Test
  void aBurstTakesAFewBytesForEachAnswerUntilItIsSettled() {
    PackedSession packed = new PackedSession();
    for (long i = 1; i <= 10_000; i++) {
      packed.add(answer(i), 1);
    }
    assertThat(packed.bytes()).isLessThan(6 * 10_000);

    packed.add(answer(1L << 40), 10_001);
    assertThat(packed.bytes()).isLessThan(50);
  }

  private static LoggedOutcome answer(long i) {
    return new LoggedOutcome(i, new Outcome(ErrorCode.OK, (1L << 32) + i, NOW_MS + i / 9), i / 50);
  }
}
