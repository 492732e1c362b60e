package quarry.meta.ledgerview.billing;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import quarry.meta.follow.WitnessedTime;
import quarry.meta.follow.WitnessedTime.Dispute;

/**
 * Time in which no mirror compared the clocks. The archiver may have seen an error that began and
 * ended in it, so none of it is confirmed until the archive has answered. Never blocks. For one
 * thread.
 */
final class UnwatchedSpan {
  /**
   * For the archive's first answer, by the wall clock, and between two tries, by the log's time.
   */
  private static final long WAIT_MS = 10_000;

  final long fromMs;
  private final long toMs;
  private final long foundAtMs;
  private final LogArchive archive;
  private CompletableFuture<List<Dispute>> answer;
  private long askedAtMs;
  private @Nullable String problem;

  UnwatchedSpan(long fromMs, long toMs, long wallMs, LogArchive archive) {
    this.fromMs = fromMs;
    this.toMs = toMs;
    this.foundAtMs = wallMs;
    this.archive = archive;
    this.answer = archive.disputes();
    this.askedAtMs = toMs;
  }

  /** What the archiver disputed within the span, or null until that is known. */
  @Nullable List<Dispute> poll(long logMs, long wallMs) {
    if (answer.isCompletedExceptionally()) {
      problem = String.valueOf(answer.exceptionNow().getMessage());
      if (Math.abs(logMs - askedAtMs) >= WAIT_MS) {
        askedAtMs = logMs;
        answer = archive.disputes();
      }
    } else if (answer.state() == Future.State.SUCCESS) {
      return answer.resultNow().stream()
          .filter(seen -> seen.fromMs() < toMs && seen.toMs() > fromMs)
          .map(seen -> new Dispute(Math.max(fromMs, seen.fromMs()), Math.min(toMs, seen.toMs())))
          .toList();
    } else if (problem == null && Math.abs(wallMs - foundAtMs) >= WAIT_MS) {
      problem = "it does not answer";
    }
    return null;
  }

  /** Null unless the archive has failed, or is overdue. */
  @Nullable String problem() {
    return problem;
  }

  /**
   * At first the agreement is held back, so that the next mirror asks again if this one dies. Later
   * the span is disputed instead, so that the periods after it become exact.
   */
  WitnessedTime leftOutOf(WitnessedTime known) {
    return problem == null
        ? new WitnessedTime(Math.min(fromMs, known.agreedMs()), known.disputes())
        : known.with(new Dispute(fromMs, toMs));
  }
}
