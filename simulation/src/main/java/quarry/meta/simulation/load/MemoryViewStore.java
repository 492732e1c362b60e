package quarry.meta.simulation.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.Row;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.mirror.ViewStore;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.simulation.check.ExactViews;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/** A database for one view. A commit may fail, before or after it has taken effect. */
final class MemoryViewStore implements ViewStore {
  private record Copy(Generation generation, Map<List<Object>, Row> rows) {}

  /** What the mirror is meant to survive, unlike any other exception. */
  static final class Outage extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final World world;
  private final Table table;
  private final ExactViews checker;
  private @Nullable Copy published;
  private @Nullable Copy building;
  private long generations;
  private double failureChance;

  MemoryViewStore(World world, Table table, ExactViews checker) {
    this.world = world;
    this.table = table;
    this.checker = checker;
  }

  void setFailureChance(double chance) {
    failureChance = chance;
  }

  @Override
  public ViewState load(String clusterId) {
    return new ViewState(
        published == null ? null : published.generation(),
        building == null ? null : building.generation(),
        false);
  }

  @Override
  public void startBuild(String definition) {
    building = new Copy(Generation.empty(++generations, definition), new HashMap<>());
  }

  @Override
  public boolean commit(Generation expected, Generation next, List<Row> changes) {
    perhapsFail();
    Copy copy = expected.published() ? published : building;
    boolean goesBack =
        next.published() && published != null && next.index() < published.generation().index();
    if (copy == null || !expected.standsWith(copy.generation()) || goesBack) {
      world.hit(Probe.MIRROR_FENCED, "mirror");
      return false;
    }
    for (Row change : changes) {
      copy.rows().compute(change.key(), (_, stored) -> change.appliedTo(stored, table));
    }
    if (!expected.published()) {
      if (next.published() && published != null) {
        world.hit(Probe.VIEW_REBUILT, "mirror");
      }
      building = next.published() ? null : new Copy(next, copy.rows());
    }
    if (next.published()) {
      published = new Copy(next, copy.rows());
      checker.onPublished(next.index(), copy.rows().values());
    }
    perhapsFail();
    return true;
  }

  @Override
  public boolean deleteRetired() {
    return false;
  }

  private void perhapsFail() {
    if (world.dice().chance(failureChance)) {
      world.hit(Probe.VIEW_COMMIT_IN_DOUBT, "mirror");
      throw new Outage();
    }
  }
}
