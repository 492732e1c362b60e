package quarry.meta.namespace.write;

import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.RememberedAnswer;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.state.AnswerClock;
import quarry.meta.namespace.state.LoggedOutcome;
import quarry.meta.namespace.state.RemovedBuckets;
import quarry.meta.namespace.state.StoredAnswers;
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

  private static final long FIRST_COUNT_MS = 1000;

  private record Pending(long draft, Earlier row) {}

  private final PipelineHost host;
  private final LeaderSettings settings;
  private final PendingRows rows;

  /** In the order of their drafts. */
  private final SequencedMap<UUID, Pending> pending = new LinkedHashMap<>();

  private AnswerClock clock;
  private long lastCountNanos;
  private long countEveryMs = FIRST_COUNT_MS;
  private int spareAnswers = SPARE_ANSWERS_PER_GENERATION;

  LeaderAnswers(PipelineHost host, LeaderSettings settings, PendingRows rows) {
    this.host = host;
    this.settings = settings;
    this.clock = AnswerClock.of(settings.decided());
    this.rows = rows;
    this.lastCountNanos = host.nanoTime();
  }

  /** Logs the time that has passed. A new leader does so early, since it may not last a step. */
  void startEntry(Draft draft) {
    long nowNanos = host.nanoTime();
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastCountNanos);
    if (clock.hasAnswers() && elapsedMs >= Math.min(countEveryMs, clock.msToNextStep())) {
      lastCountNanos = nowNanos;
      countEveryMs = Math.min(countEveryMs + FIRST_COUNT_MS, AnswerClock.STEP.toMillis());
      AnswerClock next = clock.after(elapsedMs);
      if (next.generation() > clock.generation()) {
        spareAnswers = SPARE_ANSWERS_PER_GENERATION;
      }
      setClock(next, draft);
    }
  }

  /** Returns the newest answer under the key, or null. */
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
   * Whether no answer under this SDK's id can belong to the attempt's own call. A first attempt may
   * be a proxy's resend, unless it was signed later than all before it. Once a retry has come, it
   * may be that retry's late original.
   */
  boolean isNewCall(AnswerRead read, Idempotency key) {
    return !mayHaveBeenRetried(read) && dateOfCall(key) > newestCall(read);
  }

  /**
   * For an SDK's attempt that leaves no answer of its own. It may be the first of its call, so the
   * earlier answer must from now on last as long as a new one would.
   */
  void renew(AnswerRead read, Idempotency key, LoggedOutcome found, Draft draft)
      throws WriteRefusal {
    Earlier own = newest(read.id, read.stored);
    if (own != null && noteOf(read) == null && retryOf(read) == null) {
      requireRoom();
      addNote(read.retryId, 0, draft);
    }
    if (!isNoted(read, key)) {
      requireRoom();
      noteAttempt(read, key, draft);
    }
    LoggedOutcome answer = own == null ? found : own.answer();
    // One that has no index yet was decided only a moment ago.
    if (!isCurrent(own) && answer.index() != 0) {
      requireRoom();
      RememberedAnswer again = hold(read.id, 0, answer, draft);
      rows.add(draft.add(StoredAnswers.renewal(again, answer.index())));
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

  /**
   * Keeps every later attempt under this id from taking effect. A leader of 0.4.0 repeats the
   * stored code, and its nodes take only INTERNAL for a final unknown outcome.
   */
  void rememberUnknown(AnswerRead read, Idempotency key, Draft draft) throws WriteRefusal {
    requireRoom();
    remember(read, key, new LoggedOutcome(0, Outcome.refused(ErrorCode.INTERNAL), 0), draft);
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
    draft.add(hold(read.id, key.getContentHash(), answer, draft));
    if (key.getSortedHash() != 0) {
      addNote(read.noteId, key.getSortedHash(), draft);
    } else if (key.getContentHash() == 0) {
      noteAttempt(read, key, draft);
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
    while (!pending.isEmpty() && pending.firstEntry().getValue().draft() <= draft.number()) {
      pending.pollFirstEntry();
    }
  }

  /** Returns 0 for what may be a retry. A node of 0.4.0 numbers no attempt. */
  private static long dateOfCall(Idempotency key) {
    return key.getAttempt() == SdkAttempt.FIRST_ATTEMPT ? key.getSignedAt() : 0;
  }

  /** A leader of 0.4.0 left no notes, so its answers may be retries'. */
  private boolean mayHaveBeenRetried(AnswerRead read) {
    return retryOf(read) != null || noteOf(read) == null;
  }

  private long newestCall(AnswerRead read) {
    Earlier note = noteOf(read);
    return note == null ? 0 : note.contentHash();
  }

  private boolean isNoted(AnswerRead read, Idempotency key) {
    return dateOfCall(key) == 0
        ? isCurrent(retryOf(read))
        : isCurrent(noteOf(read)) && dateOfCall(key) <= newestCall(read);
  }

  private void noteAttempt(AnswerRead read, Idempotency key, Draft draft) {
    if (dateOfCall(key) == 0) {
      addNote(read.retryId, 0, draft);
    } else {
      addNote(read.noteId, Math.max(dateOfCall(key), newestCall(read)), draft);
    }
  }

  private boolean isCurrent(@Nullable Earlier row) {
    return row != null && row.generation() == clock.generation();
  }

  private @Nullable Earlier retryOf(AnswerRead read) {
    return newest(read.retryId, read.storedRetry);
  }

  private @Nullable Earlier noteOf(AnswerRead read) {
    return newest(read.noteId, read.storedNote);
  }

  private @Nullable Earlier newest(UUID id, @Nullable Earlier stored) {
    Pending unretired = pending.get(id);
    return unretired == null ? stored : unretired.row();
  }

  private void addNote(UUID id, long value, Draft draft) {
    draft.add(hold(id, value, new LoggedOutcome(0, NO_OUTCOME, 0), draft));
  }

  /** Returns the row for the caller to log. */
  private RememberedAnswer hold(UUID id, long contentHash, LoggedOutcome answer, Draft draft) {
    setClock(clock.withNewAnswer(), draft);
    pending.putLast(
        id, new Pending(draft.number(), new Earlier(clock.generation(), contentHash, answer)));
    return new RememberedAnswer(id, clock.generation(), contentHash, answer.outcome());
  }

  private void setClock(AnswerClock next, Draft draft) {
    if (!next.equals(clock)) {
      clock = next;
      settings.set(next.storeIn(settings.decided()), draft);
    }
  }
}
