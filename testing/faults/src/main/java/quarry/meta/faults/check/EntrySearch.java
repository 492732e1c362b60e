package quarry.meta.faults.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Step;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Looks for an order of writes that gives one entry's changes to one folder. Writes that share an
 * entry were all in flight together, so any order will do. Each that was answered at this index
 * must have a place, and each with an unknown outcome may have one.
 */
final class EntrySearch {
  /** Writes that agree in this can take each other's place. */
  private record Likeness(List<Step> steps, @Nullable List<Item> displaced, @Nullable String by) {}

  private final List<Change> changes;
  private final List<Event.Write> answered;
  private final List<Event.Write> candidates = new ArrayList<>();
  private final List<Event.Write> chosen = new ArrayList<>();

  /** The folder before the entry, and after each chosen write. */
  private final List<Rules.Objects> states = new ArrayList<>();

  private boolean changesExplained;

  EntrySearch(
      Rules.Objects before,
      List<Change> changes,
      List<Event.Write> answered,
      List<Event.Write> unknown) {
    this.changes = changes;
    this.answered = answered;
    answered.stream().filter(w -> w.call().outcome() == ErrorCode.OK).forEach(candidates::add);
    candidates.addAll(unknown);
    candidates.sort(Comparator.comparingInt(EntrySearch::worthKeeping));
    states.add(before);
  }

  boolean run() {
    return explainFrom(0);
  }

  /** After success, the writes that made the changes. */
  List<Event.Write> chosen() {
    return chosen;
  }

  /** After failure, whether the fault lies with an answer rather than with a change. */
  boolean changesExplained() {
    return changesExplained;
  }

  /**
   * Deletes and renames do not say whose they are, so an unknown one that is spent here may be
   * missed by a later entry. Those that could explain the least elsewhere are tried first. A poor
   * choice can raise a false alarm, but never hide a violation.
   */
  private static int worthKeeping(Event.Write write) {
    if (write.steps().stream().anyMatch(step -> step.item() != null)) {
      return 0;
    }
    Step step = write.steps().getFirst();
    if (step.namesStored()) {
      return 1;
    }
    if (write.call().answered()) {
      return 2;
    }
    return step.ifAbsent() ? 3 : 4;
  }

  private boolean explainFrom(int position) {
    if (position == changes.size()) {
      changesExplained = true;
      return answered.stream()
          .allMatch(w -> chosen.contains(w) || states.stream().anyMatch(s -> Rules.isIdle(w, s)));
    }
    Rules.Objects state = states.getLast();
    // Trying one of several equal deletes is enough, and keeps the search from growing factorially.
    Set<Likeness> tried = new HashSet<>();
    for (Event.Write write : candidates) {
      Map<String, Optional<Item>> effects = matchingEffects(write, state, position);
      if (effects.isEmpty()
          || chosen.contains(write)
          || !tried.add(new Likeness(write.steps(), write.displaced(), write.by()))) {
        continue;
      }
      chosen.add(write);
      states.add(key -> effects.containsKey(key) ? effects.get(key) : state.apply(key));
      if (explainFrom(position + effects.size())) {
        return true;
      }
      chosen.removeLast();
      states.removeLast();
    }
    return false;
  }

  /** The write's effects if they are the next changes, and otherwise nothing. */
  private Map<String, Optional<Item>> matchingEffects(
      Event.Write write, Rules.Objects state, int position) {
    if (!Rules.refusals(write, state).isEmpty() || !Rules.displacesAsTold(write, state)) {
      return Map.of();
    }
    int count = Rules.effects(write, state, 0).size();
    long version = write.version();
    boolean wasToldVersion = write.call().answered() && !write.call().way().equals(Call.S3);
    Map<String, Optional<Item>> next = new HashMap<>();
    List<Change> own = changes.subList(position, Math.min(position + count, changes.size()));
    if (!Rules.areMarkedFor(write, own)) {
      return Map.of();
    }
    for (Change change : own) {
      next.put(change.key(), Optional.ofNullable(change.after()));
      if (change.after() != null && !wasToldVersion) {
        version = change.after().version();
      }
    }
    return next.equals(Rules.effects(write, state, version)) ? next : Map.of();
  }
}
