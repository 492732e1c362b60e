package quarry.meta.namespace.write;

import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.RememberedAnswer;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.state.AnswerClock;
import quarry.meta.namespace.state.LoggedOutcome;
import quarry.meta.namespace.state.RemovedBuckets;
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
  /** About 8 MB. Deletes must work on a full disk, and their callers also delete missing keys. */
  private static final int SPARE_ANSWERS_PER_GENERATION = 100_000;

  private static final Outcome NO_OUTCOME = Outcome.refused(ErrorCode.OUTCOME_UNKNOWN);

  /** In place of a time of signing, in the note under an SDK's id. */
  private static final long RETRIED = 0;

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

  /** Returns the newest answer under the key, or null. Of two keys' answers, a success counts. */
  @Nullable LoggedOutcome find(AnswerRead read, Idempotency key) throws WriteRefusal {
    LoggedOutcome own = findOwn(read, key);
    LoggedOutcome former = read.former == null ? null : findOwn(read.former, key);
    return former == null || (own != null && own.outcome().error() == ErrorCode.OK) ? own : former;
  }

  private @Nullable LoggedOutcome findOwn(AnswerRead read, Idempotency key) throws WriteRefusal {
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
   * Whether no answer under this SDK's id can belong to the attempt's own call. A first attempt may
   * be a proxy's resend, unless it was signed later than all before it. Once a retry has come, it
   * may be that retry's late original.
   */
  boolean isNewCall(AnswerRead read, Idempotency key) {
    long newestCall = newestCall(read);
    return (newest(read.id, read.stored) == null
            || (newestCall != RETRIED && noteFor(key) > newestCall))
        && (read.former == null || isNewCall(read.former, key));
  }

  /** Call it before an SDK's attempt is judged by an earlier answer. */
  void noteIfRetry(AnswerRead read, Idempotency key, Draft draft) throws WriteRefusal {
    if (noteFor(key) == RETRIED && newestCall(read) != RETRIED) {
      requireRoom();
      note(read, key, draft);
    }
  }

  /**
   * Whether this is an SDK's retry whose first attempt may have come before the cluster began to
   * keep answers, at a restore or at format level 3. It began to record removed buckets then too.
   */
  boolean mayHaveLostAnswer(Idempotency key, Draft draft) {
    if (key.getAttempt() != SdkAttempt.LATER_ATTEMPT) {
      return false;
    }
    long sinceMs = RemovedBuckets.sinceMs(settings.decided()).orElse(0);
    long ageMs = draft.timeMs() - sinceMs;
    return sinceMs != 0 && ageMs >= 0 && ageMs < AnswerClock.KEPT.toMillis();
  }

  /** Keeps every later attempt under this id from taking effect. */
  void rememberUnknown(AnswerRead read, Idempotency key, Draft draft) throws WriteRefusal {
    requireRoom();
    remember(read, key, new LoggedOutcome(0, NO_OUTCOME, 0), draft);
    note(read, key, draft);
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
    Earlier row = new Earlier(key.getContentHash(), answer);
    add(read.id, row, draft);
    if (read.former != null) {
      add(read.former.id, row, draft);
    }
  }

  /** Keeps what later attempts must know of this one, besides its answer. */
  void note(AnswerRead read, Idempotency key, Draft draft) {
    if (key.getContentHash() == 0 || key.getSortedHash() != 0) {
      add(read.noteId, new Earlier(noteFor(key), new LoggedOutcome(0, NO_OUTCOME, 0)), draft);
    }
    if (read.former != null) {
      note(read.former, key, draft);
    }
  }

  /**
   * Must see every effect that is decided, so that the clock runs until each {@link RecentFact}
   * expires.
   */
  void onDecided(Effect effect, Draft draft) {
    if (effect.key().kind() == RowKind.ANSWER) {
      setClock(clock.withNewAnswer(), draft);
    }
  }

  /** Spares the answers that a later entry has replaced. */
  void retire(Draft draft) {
    for (RememberedAnswer answer : draft.answers()) {
      pending.computeIfPresent(
          answer.id(), (_, newest) -> newest.draft() == draft.number() ? null : newest);
    }
  }

  /** A node of 0.4.0 numbers no attempt, so each may be a retry. */
  private static long noteFor(Idempotency key) {
    if (key.getContentHash() != 0) {
      return key.getSortedHash();
    }
    return key.getAttempt() == SdkAttempt.FIRST_ATTEMPT ? key.getSignedAt() : RETRIED;
  }

  /** A leader of 0.4.0 left no notes, so its answers may be retries'. */
  private long newestCall(AnswerRead read) {
    Earlier note = noteOf(read);
    return note == null ? RETRIED : note.contentHash();
  }

  private @Nullable Earlier noteOf(AnswerRead read) {
    return newest(read.noteId, read.storedNote);
  }

  private @Nullable Earlier newest(UUID id, @Nullable Earlier stored) {
    Pending unretired = pending.get(id);
    return unretired == null ? stored : unretired.row();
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
