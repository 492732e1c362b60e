package quarry.meta.namespace.write;

import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.RememberedAnswer;
import quarry.meta.namespace.state.AnswerClock;
import quarry.meta.namespace.state.LoggedOutcome;
import quarry.meta.namespace.state.StoredAnswers.Earlier;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.SdkAttempt;

/**
 * Remembers the answers to writes with idempotency keys, for one epoch. An answer stays in memory
 * for as long as its entry's {@link PendingRows} do, and is found in the store afterwards. So
 * concurrent attempts need no lock: whichever is decided first, the others see it.
 */
final class LeaderAnswers {
  /** About 4 MB. Deletes must work on a full disk, and their callers also delete missing keys. */
  private static final int SPARE_ANSWERS_PER_GENERATION = 100_000;

  private static final Outcome NO_OUTCOME = Outcome.refused(ErrorCode.OUTCOME_UNKNOWN);

  private record Pending(long draft, Earlier row) {}

  private final PipelineHost host;
  private final LeaderSettings settings;
  private final Map<UUID, Pending> pending = new HashMap<>();
  private AnswerClock clock;
  private long lastStepNanos;
  private int spareAnswers = SPARE_ANSWERS_PER_GENERATION;

  LeaderAnswers(PipelineHost host, LeaderSettings settings) {
    this.host = host;
    this.settings = settings;
    this.clock = AnswerClock.of(settings.decided());
    this.lastStepNanos = host.nanoTime();
  }

  /** Logs a step of the clock, if one is due. */
  void startEntry(Draft draft) {
    if (clock.hasAnswers() && host.nanoTime() - lastStepNanos >= AnswerClock.STEP.toNanos()) {
      lastStepNanos = host.nanoTime();
      AnswerClock next = clock.afterStep();
      if (next.generation() > clock.generation()) {
        spareAnswers = SPARE_ANSWERS_PER_GENERATION;
      }
      setClock(next, draft);
    }
  }

  /** Returns the newest answer under the key, or null if there is none. */
  @Nullable LoggedOutcome find(AnswerRead read, Idempotency key) throws WriteRefusal {
    Earlier earlier = newest(read.id, read.stored);
    if (earlier == null) {
      return null;
    }
    long sortedHash = key.getSortedHash() != 0 ? key.getSortedHash() : key.getContentHash();
    if (earlier.contentHash() != key.getContentHash()
        && requireNonNullElse(noteOf(read), earlier).contentHash() != sortedHash) {
      throw new WriteRefusal(
          ErrorCode.INVALID_ARGUMENT,
          Cause.IDEMPOTENCY_KEY_REUSED,
          "this idempotency key was used for a different write; give each write a new key");
    }
    return earlier.answer();
  }

  /**
   * Whether no answer under this SDK's id can belong to the attempt's own call. Once a retry has
   * come, a first attempt may be its late original.
   */
  boolean isNewCall(AnswerRead read, Idempotency key) {
    return key.getAttempt() == SdkAttempt.FIRST_ATTEMPT && noteOf(read) == null;
  }

  /** Call it before an SDK's attempt is judged by an earlier answer. */
  void noteIfRetry(AnswerRead read, Idempotency key, Draft draft) throws WriteRefusal {
    if (mayBeSdksRetry(key) && noteOf(read) == null) {
      requireRoom();
      addNote(read, key, draft);
    }
  }

  /** For a write that frees no room for its answer. */
  void requireRoom() throws WriteRefusal {
    String noSpace = host.spaceProblem();
    if (!noSpace.isEmpty()) {
      if (spareAnswers == 0) {
        throw new WriteRefusal(ErrorCode.UNAVAILABLE, Cause.NO_SPACE, noSpace);
      }
      spareAnswers--;
    }
  }

  void remember(AnswerRead read, Idempotency key, LoggedOutcome answer, Draft draft) {
    add(read.id, new Earlier(key.getContentHash(), answer), draft);
    if (mayBeSdksRetry(key) || key.getSortedHash() != 0) {
      addNote(read, key, draft);
    }
  }

  /** Spares the answers that a later entry has replaced. */
  void retire(Draft draft) {
    for (RememberedAnswer answer : draft.answers()) {
      pending.computeIfPresent(
          answer.id(), (_, newest) -> newest.draft() == draft.number() ? null : newest);
    }
  }

  /** A node of 0.4.0 numbers no attempt. */
  private static boolean mayBeSdksRetry(Idempotency key) {
    return key.getContentHash() == 0 && key.getAttempt() != SdkAttempt.FIRST_ATTEMPT;
  }

  private @Nullable Earlier noteOf(AnswerRead read) {
    return newest(read.noteId, read.storedNote);
  }

  private @Nullable Earlier newest(UUID id, @Nullable Earlier stored) {
    Pending unretired = pending.get(id);
    return unretired == null ? stored : unretired.row();
  }

  private void addNote(AnswerRead read, Idempotency key, Draft draft) {
    add(read.noteId, new Earlier(key.getSortedHash(), new LoggedOutcome(0, NO_OUTCOME, 0)), draft);
  }

  private void add(UUID id, Earlier row, Draft draft) {
    setClock(clock.withNewAnswer(), draft);
    pending.put(id, new Pending(draft.number(), row));
    draft.add(
        new RememberedAnswer(id, clock.generation(), row.contentHash(), row.answer().outcome()));
  }

  private void setClock(AnswerClock next, Draft draft) {
    if (!next.equals(clock)) {
      clock = next;
      settings.set(next.storeIn(settings.decided()), draft);
    }
  }
}
