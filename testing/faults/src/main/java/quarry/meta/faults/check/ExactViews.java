package quarry.meta.faults.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Usage;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * P4: a view equals the log up to its index and never goes back, and every reader of the change
 * stream gets the same changes, with no gap and no repeat.
 */
final class ExactViews extends Checker {
  private final Map<String, ViewModel> models = new HashMap<>();

  ExactViews(Facts facts) {
    super("P4 exact views", facts);
  }

  @Override
  void see(Event event) {
    switch (event) {
      case Event.View view when view.call().answered() -> check(view);
      case Event.Changes page -> check(page);
      default -> {}
    }
  }

  @Override
  void finish() {
    for (List<Change> changes : facts.log.keyHistories()) {
      Item current = null;
      long version = 0;
      for (Change change : changes) {
        require(Objects.equals(change.before(), current), "%s came after %s", change, current);
        current = change.after();
        if (current != null) {
          require(current.version() > version, "the version had been %d: %s", version, change);
          version = current.version();
        }
      }
    }
  }

  private void check(Event.View view) {
    long index = view.call().index();
    ViewModel model = models.computeIfAbsent(view.view(), name -> new ViewModel(name, facts.log));
    require(index >= model.index(), "the view had been at index %d: %s", model.index(), view);
    if (index >= model.index() && index <= facts.log.end()) {
      model.advanceTo(index);
      Map<String, Usage> rows = model.rows(view.bucket(), view.prefix());
      require(rows.equals(view.rows()), "the log gives %s: %s", rows, view);
    }
  }

  private void check(Event.Changes page) {
    // Every cursor that the workload uses came from the cluster.
    require(page.call().outcome() != ErrorCode.CURSOR_AHEAD, "the log has shrunk: %s", page);
    if (!page.call().answered() || page.last() > facts.log.end()) {
      return;
    }
    if (page.last() < page.after()) {
      violated("the cursor went back: " + page);
      return;
    }
    List<Change> logged =
        facts.log.entries().subMap(page.after(), false, page.last(), true).values().stream()
            .flatMap(List::stream)
            .toList();
    require(logged.equals(page.changes()), "another reader got %s: %s", logged, page);
  }
}
