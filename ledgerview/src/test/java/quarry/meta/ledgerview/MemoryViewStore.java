package quarry.meta.ledgerview;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.mirror.ViewStore;
import quarry.meta.ledgerview.view.Table;

/** The plainest store that keeps the contract, for mirrors that all have one definition. */
final class MemoryViewStore implements ViewStore {
  private final Table table;
  private final LongSupplier clockMs;
  private final Map<Long, Map<List<Object>, ViewRow>> generations = new HashMap<>();
  private ViewState state = ViewState.EMPTY;

  MemoryViewStore(Table table) {
    this(table, () -> 0);
  }

  MemoryViewStore(Table table, LongSupplier clockMs) {
    this.clockMs = clockMs;
    this.table = table;
  }

  /** What an SQL reader would see. */
  List<ViewRow> publishedRows() {
    return List.copyOf(rows(Objects.requireNonNull(state.published())).values());
  }

  @Override
  public ViewState load(String clusterId) {
    return new ViewState(
        state.published(),
        state.building(),
        state.hasRetired(),
        state.damaged(),
        state.unchecked(),
        state.problem(),
        clockMs.getAsLong());
  }

  @Override
  public void startBuild(String definition) {
    Generation newest = state.newest();
    state = state.after(Generation.empty(newest == null ? 1 : newest.number() + 1, definition));
  }

  @Override
  public boolean commit(Generation expected, Generation next, List<ViewRow> changes) {
    Generation shown = state.published();
    boolean goesBack = next.published() && shown != null && shown.index() > next.index();
    if (goesBack || !(expected.standsWith(shown) || expected.standsWith(state.building()))) {
      return false;
    }
    changes.forEach(row -> rows(next).compute(row.key(), (_, old) -> row.appliedTo(old, table)));
    state = state.after(next);
    return true;
  }

  private Map<List<Object>, ViewRow> rows(Generation generation) {
    return generations.computeIfAbsent(generation.number(), _ -> new HashMap<>());
  }

  @Override
  public boolean hasHad(String definition) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setProblem(Generation generation, String problem) {
    throw new AssertionError(problem);
  }

  @Override
  public boolean deleteRetired() {
    return false;
  }
}
