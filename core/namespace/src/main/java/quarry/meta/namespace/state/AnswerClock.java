package quarry.meta.namespace.state;

import com.google.protobuf.ByteString;
import java.time.Duration;
import quarry.meta.namespace.codec.ByteReader;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.protocol.wire.BirthToken;

/**
 * The replicated time by which {@link StoredAnswers} expire. Leaders count it up by their monotonic
 * clocks, so no wrong date can end an answer early. It stands still while no answer is kept.
 *
 * @param emptyFrom the generation at whose start every answer so far has expired
 * @param spareMs the time that has been counted towards the next step
 */
public record AnswerClock(long steps, long emptyFrom, long spareMs) {
  public static final Duration STEP = Duration.ofSeconds(30);

  /** A generation lasts as long as an S3 signature does: 15 minutes. */
  private static final int STEPS_PER_GENERATION = 30;

  /** Every answer is kept for at least this long. */
  public static final Duration KEPT = STEP.multipliedBy(STEPS_PER_GENERATION);

  static final int LIVE_GENERATIONS = 2;

  private static final String SETTING = "answer-clock";

  public static AnswerClock of(Settings settings) {
    ByteString value = settings.get(SETTING);
    if (value == null) {
      return new AnswerClock(0, 0, 0);
    }
    ByteReader in = new ByteReader(value.toByteArray());
    return new AnswerClock(in.varint(), in.varint(), in.remaining() > 0 ? in.varint() : 0);
  }

  public Settings storeIn(Settings settings) {
    ByteWriter out = new ByteWriter(0).varint(steps).varint(emptyFrom);
    return settings.with(SETTING, (spareMs == 0 ? out : out.varint(spareMs)).finish());
  }

  /** Returns the generation that new answers join. */
  public long generation() {
    return steps / STEPS_PER_GENERATION;
  }

  public boolean hasAnswers() {
    return generation() < emptyFrom;
  }

  public long msToNextStep() {
    return STEP.toMillis() - spareMs;
  }

  /** Goes no further than the next step. */
  public AnswerClock after(long elapsedMs) {
    return elapsedMs < msToNextStep()
        ? new AnswerClock(steps, emptyFrom, spareMs + elapsedMs)
        : new AnswerClock(steps + 1, emptyFrom, 0);
  }

  public AnswerClock withNewAnswer() {
    return new AnswerClock(steps, generation() + LIVE_GENERATIONS, spareMs);
  }

  /** Whether the token is of this history, and no answer has expired since it was given. */
  public boolean honours(BirthToken token, long historyId) {
    return token.getHistoryId() == historyId
        && oldestLiveGeneration() <= token.getGeneration()
        && token.getGeneration() <= generation();
  }

  long oldestLiveGeneration() {
    return Math.max(0, generation() - LIVE_GENERATIONS + 1);
  }
}
