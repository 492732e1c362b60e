package quarry.meta.faults.check;

import static java.util.Objects.requireNonNullElse;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Step;
import quarry.meta.protocol.wire.ErrorCode;

/** What the documents say that a write does to a bucket's objects. */
final class Rules {
  /** Looks up a key. */
  interface Objects extends Function<String, Optional<Item>> {}

  private Rules() {}

  /** Why the write must be refused. A batch with several reasons may give any. */
  static Set<ErrorCode> refusals(Event.Write write, Objects objects) {
    Set<ErrorCode> reasons = EnumSet.noneOf(ErrorCode.class);
    for (Step step : write.steps()) {
      Optional<Item> found = objects.apply(step.key());
      String target = step.to() == null ? step.key() : step.to();
      if (found.isEmpty() && (step.namesStored() || step.to() != null)) {
        reasons.add(ErrorCode.NO_SUCH_KEY);
      }
      boolean otherEtag =
          step.ifMatch() != null && found.isPresent() && !found.get().etag().equals(step.ifMatch());
      Long version = step.ifVersion();
      boolean otherVersion =
          version != null && found.isPresent() && found.get().version() != version;
      if (otherEtag || otherVersion || (step.ifAbsent() && objects.apply(target).isPresent())) {
        reasons.add(ErrorCode.PRECONDITION_FAILED);
      }
    }
    return reasons;
  }

  /** What each changed key holds after a write that is not refused. */
  static Map<String, Optional<Item>> effects(Event.Write write, Objects objects, long version) {
    Map<String, Optional<Item>> effects = new HashMap<>();
    for (Step step : write.steps()) {
      Optional<Item> found = objects.apply(step.key());
      String to = step.to();
      if (step.item() != null) {
        effects.put(step.key(), Optional.of(step.item().at(step.key(), version)));
      } else if (found.isPresent()) {
        effects.put(step.key(), Optional.empty());
        if (to != null) {
          effects.put(to, Optional.of(found.get().at(to, version)));
        }
      }
    }
    return effects;
  }

  /** Whether these objects bear out what the caller was told that the write displaced. */
  static boolean displacesAsTold(Event.Write write, Objects objects) {
    List<Item> told = write.displaced();
    return told == null
        || told.equals(
            write.steps().stream()
                .flatMap(step -> objects.apply(step.to() == null ? step.key() : step.to()).stream())
                .toList());
  }

  /** Whether its changes name its author, and each rename's delete the key that is written next. */
  static boolean areMarkedFor(Event.Write write, List<Change> changes) {
    String by = write.by();
    if (by == null) {
      return true;
    }
    Map<String, @Nullable String> targets = new HashMap<>();
    write.steps().forEach(step -> targets.put(step.key(), step.to()));
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      String to = targets.get(change.key());
      boolean isMarked =
          to == null
              ? change.movedTo() == null
              : to.equals(change.movedTo())
                  && i + 1 < changes.size()
                  && to.equals(changes.get(i + 1).key());
      if (!isMarked || !by.equals(requireNonNullElse(change.by(), ""))) {
        return false;
      }
    }
    return true;
  }

  /** Whether the write, decided against these objects, gives its outcome and changes nothing. */
  static boolean isIdle(Event.Write write, Objects objects) {
    Set<ErrorCode> reasons = refusals(write, objects);
    return write.call().outcome() == ErrorCode.OK
        ? reasons.isEmpty()
            && displacesAsTold(write, objects)
            && effects(write, objects, 0).isEmpty()
        : reasons.contains(write.call().outcome());
  }
}
