package quarry.meta.simulation.load;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.billing.MeterState;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.billing.PeriodStore;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.billing.TimeStep;
import quarry.meta.ledgerview.billing.UsageAtIndex;
import quarry.meta.ledgerview.mirror.History;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.simulation.check.ExactPeriods;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/** The meter's part of the database. A write may fail, before or after it has taken effect. */
final class SimPeriodStore implements PeriodStore {
  private static final PeriodLength LENGTH = new PeriodLength(1000);

  private final World world;
  private final SimViewStore bucketUsage;
  private final ExactPeriods checker;
  private final Map<Integer, ByteString> pages = new HashMap<>();
  private final List<PeriodUsage> staged = new ArrayList<>();
  private final List<ViewRow> stagedRows = new ArrayList<>();
  private Version version = new Version(0, 0);
  private History history = History.UNKNOWN;
  private MeterState state = new MeterState(LENGTH, MeterState.Phase.MEASURING, null);
  private long closedPeriods;
  private final Set<Long> resetTimes = new HashSet<>();

  SimPeriodStore(World world, SimViewStore bucketUsage, ExactPeriods checker) {
    this.world = world;
    this.bucketUsage = bucketUsage;
    this.checker = checker;
  }

  @Override
  public Progress progress(String clusterId) {
    return new Progress(version, ViewState.EMPTY);
  }

  @Override
  public Stored load() {
    if (!staged.isEmpty() || !stagedRows.isEmpty()) {
      staged.clear();
      stagedRows.clear();
      version = new Version(version.writes() + 1, version.index());
    }
    return new Stored(version, history, state, Map.copyOf(pages), closedPeriods, false);
  }

  @Override
  public boolean stage(Version expected, List<Part> parts) {
    return write(
        expected,
        expected.index(),
        () -> {
          for (Part part : parts) {
            stagedRows.addAll(part.usage().rows().subList(part.from(), part.to()));
            if (part.to() == part.usage().rows().size()) {
              staged.add(new PeriodUsage(part.usage().period(), List.copyOf(stagedRows)));
              stagedRows.clear();
            }
          }
        });
  }

  @Override
  public boolean commit(Version expected, Commit commit) {
    return write(
        expected,
        commit.progress().index(),
        () -> {
          history = commit.progress().history();
          state = commit.state();
          pages.putAll(commit.pages());
          commit.timeSteps().stream()
              .filter(TimeStep::isReset)
              .forEach(reset -> resetTimes.add(reset.toMs()));
          checker.onCommitted(version.index(), staged, LENGTH);
          for (PeriodUsage usage : staged) {
            boolean complete = usage.period().complete();
            world.hit(complete ? Probe.PERIOD_CLOSED : Probe.PERIOD_INCOMPLETE, "mirror");
          }
          closedPeriods += staged.size();
          staged.clear();
        });
  }

  private boolean write(Version expected, long index, Runnable effect) {
    bucketUsage.perhapsFail();
    if (!version.equals(expected)) {
      return false;
    }
    version = new Version(version.writes() + 1, index);
    effect.run();
    bucketUsage.perhapsFail();
    return true;
  }

  @Override
  public @Nullable UsageAtIndex bucketUsage(long minIndex) {
    UsageAtIndex usage = bucketUsage.published();
    return usage != null && usage.index() >= minIndex ? usage : null;
  }

  @Override
  public Set<Long> resetTimes() {
    return Set.copyOf(resetTimes);
  }

  @Override
  public void setProblem(String problem) {}
}
