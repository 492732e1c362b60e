package quarry.meta.consensus.time;

import static java.util.Comparator.comparingLong;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.CarriedReference;
import quarry.meta.protocol.ClockReference;
import quarry.meta.protocol.ClockWitness;
import quarry.meta.protocol.SmallSteps;

/** The {@link ClockReference}s that this voter and the others carry. For one thread at a time. */
final class References {
  /** A leader makes one a second, and may share a few before it learns that its clock leapt. */
  private static final int KEPT = 31;

  /** Oldest first, and all of one baseline. */
  private final Deque<ClockReference> recent = new ArrayDeque<>();

  private final Map<String, ClockWitness> heard = new TreeMap<>();

  private final OwnClockSteps ownSteps;

  References(OwnClockSteps ownSteps) {
    this.ownSteps = ownSteps;
  }

  @Nullable ClockReference newest() {
    return recent.peekLast();
  }

  void add(ClockReference reference) {
    recent.removeIf(old -> old.baselineMs() != reference.baselineMs());
    if (recent.size() == KEPT) {
      recent.removeFirst();
    }
    recent.add(reference);
  }

  /** For a pong. */
  @Nullable CarriedReference carriedTo(long now) {
    ClockWitness own = own(now);
    return own == null
        ? null
        : CarriedReference.newBuilder()
            .setEntryNumber(own.newest().entryNumber())
            .setEntryMs(own.newest().entryMs())
            .setBaselineMs(own.newest().baselineMs())
            .setMillis(own.newest().millisAt(now))
            .setUsualOffsetMs(own.usualOffsetMs())
            .setSmallStepsForwardMs(own.smallSteps().forwardMs())
            .setSmallStepsBackMs(own.smallSteps().backMs())
            .build();
  }

  /** Takes what a pong says, which was sent at about this moment. */
  void hear(String from, CarriedReference carried, long sentAt) {
    if (carried.getEntryNumber() == 0) {
      return;
    }
    ClockReference theirs =
        new ClockReference(
            carried.getEntryNumber(),
            carried.getEntryMs(),
            carried.getBaselineMs(),
            carried.getMillis(),
            sentAt);
    SmallSteps steps =
        new SmallSteps(carried.getSmallStepsForwardMs(), carried.getSmallStepsBackMs());
    heard.put(from, new ClockWitness(theirs, carried.getUsualOffsetMs(), steps));
    ClockReference own = newest();
    if (own == null || theirs.entryNumber() > own.entryNumber()) {
      add(theirs);
    }
  }

  /** This voter, and those of the others that have just answered. */
  List<ClockWitness> witnesses(Set<String> others, long now) {
    heard.keySet().retainAll(others);
    heard.values().removeIf(witness -> !TimedReadings.isRecent(witness.newest().nanos(), now));
    List<ClockWitness> all = new ArrayList<>(heard.values());
    ClockWitness own = own(now);
    if (own != null) {
      all.add(own);
    }
    return all;
  }

  private @Nullable ClockWitness own(long now) {
    ClockReference newest = newest();
    if (newest == null) {
      return null;
    }
    ClockReference median =
        recent.stream()
            .sorted(comparingLong(reference -> reference.millisAt(now)))
            .toList()
            .get((recent.size() - 1) / 2);
    return new ClockWitness(newest, median.millisAt(now) - newest.millisAt(now), ownSteps.small());
  }
}
