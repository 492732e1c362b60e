package quarry.meta.follow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import quarry.meta.follow.WitnessedTime.Dispute;

/** The outcomes of comparisons, in the log's order, until a reader has stored them. Thread-safe. */
final class ClockFindings {
  /** Like findings that wait are thinned to this, which leaves under a megabyte for each day. */
  private static final long SPACING_MS = 4000;

  private record Finding(long index, long entryMs, boolean agrees) {
    WitnessedTime addTo(WitnessedTime known) {
      return agrees ? known.agreedAt(entryMs) : known.disputed();
    }
  }

  private final Deque<Finding> waiting = new ArrayDeque<>();
  private final Deque<Finding> taken = new ArrayDeque<>();

  /** What earlier runs found and could not store, as {@link #unstoredDisputes} gave it. */
  private final List<Dispute> inherited = new ArrayList<>();

  /** The log's time at the last agreement that was dropped, or 0. */
  private long droppedAgreementMs;

  /** The first and the last of a run of like findings always stay, since they bound a dispute. */
  synchronized void add(long index, long entryMs, boolean agrees) {
    Finding last = waiting.pollLast();
    Finding before = waiting.peekLast();
    if (last != null
        && (before == null
            || before.agrees != agrees
            || last.agrees != agrees
            || Math.abs(entryMs - before.entryMs) > SPACING_MS)) {
      waiting.add(last);
    }
    waiting.add(new Finding(index, entryMs, agrees));
  }

  synchronized WitnessedTime takeThrough(WitnessedTime known, long index) {
    WitnessedTime next = known;
    while (!waiting.isEmpty() && waiting.getFirst().index <= index) {
      taken.add(waiting.removeFirst());
      next = taken.getLast().addTo(next);
    }
    return next;
  }

  /**
   * One that is still open is given in two parts. An agreement from before it, which a reader may
   * take up again, then ends only the part after the last finding.
   */
  synchronized WitnessedTime withLaterDisputes(WitnessedTime known) {
    if (waiting.stream().allMatch(Finding::agrees)) {
      return known;
    }
    WitnessedTime later = known;
    for (Finding finding : waiting) {
      later = finding.addTo(later);
    }
    long lastMs = waiting.getLast().entryMs;
    WitnessedTime all = known;
    for (Dispute dispute : later.disputedUntil(lastMs).disputes()) {
      all = all.with(dispute);
    }
    return later.isDisputed() ? all.with(new Dispute(lastMs + 1, Dispute.OPEN)) : all;
  }

  synchronized void inherit(List<Dispute> disputes) {
    inherited.addAll(disputes);
  }

  /** One that is still open is given in two parts, as in {@link #withLaterDisputes}. */
  synchronized List<Dispute> unstoredDisputes() {
    List<Dispute> all = new ArrayList<>(inherited);
    WitnessedTime own = withOwnDisputesThrough(WitnessedTime.NONE, Long.MAX_VALUE);
    if (own.isDisputed()) {
      long lastMs = (waiting.isEmpty() ? taken : waiting).getLast().entryMs;
      all.addAll(own.disputedUntil(lastMs).disputes());
      all.add(new Dispute(lastMs + 1, Dispute.OPEN));
    } else {
      all.addAll(own.disputes());
    }
    return all;
  }

  synchronized WitnessedTime withDisputesThrough(WitnessedTime stored, long index) {
    WitnessedTime all = withOwnDisputesThrough(stored, index);
    for (Dispute dispute : inherited) {
      // Another reader's later agreement has ended it, perhaps long ago.
      boolean isOver = dispute.toMs() == Dispute.OPEN && stored.agreedMs() >= dispute.fromMs();
      all = isOver ? all : all.with(dispute);
    }
    return all;
  }

  /**
   * A dispute that is stored reaches to another clock's agreements, so one with all of the same
   * findings in it needs no widening.
   */
  private WitnessedTime withOwnDisputesThrough(WitnessedTime stored, long index) {
    List<Finding> passed =
        Stream.concat(taken.stream(), waiting.stream())
            .takeWhile(finding -> finding.index <= index)
            .toList();
    if (passed.stream()
        .allMatch(each -> each.agrees || stored.disputes(each.entryMs, each.entryMs + 1))) {
      return stored;
    }
    // A clock that has never agreed says nothing of the time before its first finding.
    WitnessedTime own =
        WitnessedTime.NONE.agreedAt(
            droppedAgreementMs == 0 ? passed.getFirst().entryMs : droppedAgreementMs);
    for (Finding finding : passed) {
      own = finding.addTo(own.atEntry(finding.entryMs));
    }
    WitnessedTime all = stored;
    for (Dispute dispute : own.disputes()) {
      all = all.with(dispute);
    }
    return all;
  }

  synchronized void dropTaken() {
    taken.forEach(this::drop);
    taken.clear();
  }

  synchronized void goOnFrom(long index) {
    inherited.clear();
    while (!taken.isEmpty()) {
      waiting.addFirst(taken.removeLast());
    }
    while (!waiting.isEmpty() && waiting.getFirst().index <= index) {
      drop(waiting.removeFirst());
    }
  }

  private void drop(Finding finding) {
    droppedAgreementMs = finding.agrees ? finding.entryMs : droppedAgreementMs;
  }
}
