package quarry.meta.simulation.load;

import java.util.List;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.MemoryViewStore;
import quarry.meta.ledgerview.mirror.Row;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.mirror.ViewStore;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.simulation.check.ExactViews;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/** A database for one view. A commit may fail, before or after it has taken effect. */
final class SimViewStore implements ViewStore {

  /** What the mirror is meant to survive, unlike any other exception. */
  static final class Outage extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final World world;
  private final MemoryViewStore store;
  private final ExactViews checker;

  private double failureChance;

  SimViewStore(World world, Table table, ExactViews checker) {
    this.world = world;
    this.store = new MemoryViewStore(table);
    this.checker = checker;
  }

  void setFailureChance(double chance) {
    failureChance = chance;
  }

  @Override
  public ViewState load(String clusterId) {
    return store.load(clusterId);
  }

  @Override
  public void startBuild(String definition) {
    store.startBuild(definition);
  }

  @Override
  public boolean commit(Generation expected, Generation next, List<Row> changes) {
    perhapsFail();
    boolean replaces = store.published() != null && !expected.published() && next.published();
    if (!store.commit(expected, next, changes)) {
      world.hit(Probe.MIRROR_FENCED, "mirror");
      return false;
    }
    if (replaces) {
      world.hit(Probe.VIEW_REBUILT, "mirror");
    }
    if (next.published()) {
      checker.onPublished(next.index(), store.publishedRows());
    }
    perhapsFail();
    return true;
  }

  @Override
  public boolean deleteRetired() {
    return store.deleteRetired();
  }

  private void perhapsFail() {
    if (world.dice().chance(failureChance)) {
      world.hit(Probe.VIEW_COMMIT_IN_DOUBT, "mirror");
      throw new Outage();
    }
  }
}
