package quarry.meta.simulation.load;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.meta.follow.History;
import quarry.meta.follow.WitnessedTime;
import quarry.meta.ledgerview.billing.Gap;
import quarry.meta.ledgerview.billing.GapStore;
import quarry.meta.ledgerview.billing.MeterState;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.billing.PeriodStore;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.billing.UsageAtIndex;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.protocol.TimeStep;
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
  private final List<Long> closedEndsMs = new ArrayList<>();
  private long lastEntryMs;
  private WitnessedTime witnessed = WitnessedTime.NONE;
  private final NavigableMap<Long, Gap> gaps = new TreeMap<>();
  private final Set<Long> resetTimes = new HashSet<>();

  SimPeriodStore(World world, SimViewStore bucketUsage, ExactPeriods checker) {
    this.world = world;
    this.bucketUsage = bucketUsage;
    this.checker = checker;
  }

  @Override
  public Progress progress(String clusterId) {
    return new Progress(version, ViewState.EMPTY, 0);
  }

  @Override
  public Stored load() {
    if (!staged.isEmpty() || !stagedRows.isEmpty()) {
      staged.clear();
      stagedRows.clear();
      version = new Version(version.writes() + 1, version.index());
    }
    return new Stored(
        version, history, state, lastEntryMs, Map.copyOf(pages), closedEndsMs.size(), false);
  }

  @Override
  public boolean stage(Version expected, List<Part> parts) {
    return write(
        expected,
        expected.index(),
        () -> {
          for (Part part : parts) {
            stagedRows.addAll(part.rows().rows());
            stagedRows.addAll(part.rows().ownerRows());
            if (part.isLast()) {
              List<ViewRow> all = List.copyOf(stagedRows);
              int split = part.usage().rows().size();
              staged.add(
                  new PeriodUsage(
                      part.usage().period(),
                      all.subList(0, split),
                      all.subList(split, all.size())));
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
          lastEntryMs = commit.lastEntryMs();
          witnessed = commit.witnessed();
          if (commit.gap() != null) {
            gaps.put(commit.gap().lastIndex(), commit.gap());
          }
          pages.putAll(commit.pages());
          commit.timeSteps().stream()
              .filter(TimeStep::isReset)
              .forEach(reset -> resetTimes.add(reset.toMs()));
          checker.onCommitted(version.index(), staged, LENGTH);
          for (PeriodUsage usage : staged) {
            boolean complete = usage.period().complete();
            world.hit(complete ? Probe.PERIOD_CLOSED : Probe.PERIOD_INCOMPLETE, "mirror");
          }
          staged.forEach(usage -> closedEndsMs.add(usage.period().endMs()));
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
  public WitnessedTime witnessed() {
    return witnessed;
  }

  @Override
  public boolean amendWitnessed(UnaryOperator<WitnessedTime> change) {
    WitnessedTime next = change.apply(witnessed);
    return !next.equals(witnessed) && write(version, version.index(), () -> witnessed = next);
  }

  @Override
  public Set<Long> resetTimes() {
    return Set.copyOf(resetTimes);
  }

  @Override
  public void setProblem(String problem) {}

  @Override
  public GapStore gaps() {
    return new Gaps();
  }

  /** Checks what is filled in. The length never changes here, and the time never goes back. */
  private final class Gaps implements GapStore {
    @Override
    public List<Long> lastIndexes() {
      return List.copyOf(gaps.keySet());
    }

    @Override
    public @Nullable Gap load(long lastIndex) {
      return gaps.get(lastIndex);
    }

    @Override
    public Span spanFrom(long number) {
      long endMs =
          number <= closedEndsMs.size() ? closedEndsMs.get((int) number - 1) : Long.MAX_VALUE;
      long openStartMs = state.open() == null ? Long.MAX_VALUE : state.open().startMs();
      return new Span(
          number, endMs == Long.MAX_VALUE ? openStartMs : endMs - LENGTH.millis(), endMs);
    }

    @Override
    public boolean fill(Gap gap, PeriodUsage usage, boolean isLast) {
      bucketUsage.perhapsFail();
      checker.onFilled(version.index(), usage);
      return (isLast ? gaps.remove(gap.lastIndex()) : gaps.get(gap.lastIndex())) != null;
    }

    @Override
    public TakeOver takeOver(Gap gap, Stored meter) {
      long index = meter.version().index();
      boolean isWritten =
          write(
              new Version(version.writes(), index),
              index,
              () -> {
                if (gaps.remove(gap.lastIndex()) != null) {
                  state = meter.state();
                  pages.clear();
                  pages.putAll(meter.pages());
                }
              });
      return isWritten ? TakeOver.DONE : TakeOver.NOT_NOW;
    }

    @Override
    public void split(Gap later, @Nullable Gap earlier) {
      if (gaps.replace(later.lastIndex(), later) != null && earlier != null) {
        gaps.putIfAbsent(earlier.lastIndex(), earlier);
      }
    }

    @Override
    public void forget(Gap gap) {
      gaps.remove(gap.lastIndex());
    }

    @Override
    public void narrow(Gap rest) {
      gaps.replace(rest.lastIndex(), rest);
    }

    @Override
    public void distrust(Gap gap, long openNumber, long resetToMs) {
      gaps.remove(gap.lastIndex());
    }
  }

  @Override
  public void setChecked(long closedPeriods) {
    // It only bounds a distrust, and here any distrust is a failure.
  }

  @Override
  public void distrustPeriods() {
    throw new AssertionError("the meter has missed an owner");
  }

  @Override
  public void distrustMeter() {
    throw new AssertionError("the meter disagrees with the cluster's totals");
  }
}
