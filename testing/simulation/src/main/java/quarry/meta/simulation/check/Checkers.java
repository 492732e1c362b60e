package quarry.meta.simulation.check;

import java.util.function.Consumer;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.RaftMessage;
import quarry.meta.simulation.disk.Disk;
import quarry.meta.simulation.world.World;

/** Shows each event of a run to the checkers that it concerns. */
public final class Checkers {
  private final World world;
  private final History history;
  private final DurableWrites durableWrites;
  private final ExactViews exactViews;
  private final ExactPeriods exactPeriods;
  private final OneHistory oneHistory;
  private final ExactBuckets exactBuckets;
  private final ExactlyOnce exactlyOnce;
  private final FreedBlobs freedBlobs;
  private final long maxLagNanos;
  private Consumer<Entry> commitWatcher = _ -> {};

  public Checkers(World world, Membership founders, long maxLagNanos) {
    this.maxLagNanos = maxLagNanos;
    this.world = world;
    history = new History(world, founders);
    durableWrites = new DurableWrites(history);
    exactViews = new ExactViews(history);
    exactPeriods = new ExactPeriods(history);
    oneHistory = new OneHistory(world, history);
    exactlyOnce = new ExactlyOnce(history);
    exactBuckets = new ExactBuckets(history);
    freedBlobs = new FreedBlobs(world);
  }

  public History history() {
    return history;
  }

  public ExactViews views() {
    return exactViews;
  }

  public ExactPeriods periods() {
    return exactPeriods;
  }

  public ExactlyOnce writes() {
    return exactlyOnce;
  }

  /** Whether every counted blob that nothing holds has been announced free. */
  public boolean hasLeakedNoBlob() {
    return freedBlobs.hasFreedAllBut(history.contentsAt(history.lastIndex()));
  }

  /** The highest term that has had a leader. */
  public long highestLedTerm() {
    return oneHistory.highestLedTerm();
  }

  /** Shows a watcher each entry from now on, once it is in the history. */
  public void watchCommits(Consumer<Entry> watcher) {
    commitWatcher = watcher;
  }

  public void onAppended(Entry entry) {
    durableWrites.onAppended(entry);
  }

  public void onDurable(String node, Entry entry) {
    durableWrites.onDurable(node, entry);
  }

  /** A node has acted on an entry as committed. */
  public void onCommitted(String node, Entry entry) {
    if (entry.getIndex() == history.lastIndex() + 1) {
      durableWrites.beforeCommit(entry);
      History.Step step = history.add(entry);
      oneHistory.checkChanges(step);
      freedBlobs.onCommitted(step);
      ExactVersions.onCommitted(step, world);
      exactlyOnce.onCommitted(entry.getIndex(), step);
      commitWatcher.accept(entry);
    } else {
      oneHistory.requireCommitted(node, entry.getIndex(), entry.getHash());
    }
  }

  public void onInstalled(String node, Position position) {
    oneHistory.requireCommitted(node, position.getIndex(), position.getHash());
  }

  public void onSent(String node, RaftMessage message, Disk disk) {
    oneHistory.onSent(node, message, disk);
  }

  public void onServed(ServedRead read) {
    FreshReads.check(read);
    ExactChanges.check(read, history);
    BoundedStaleness.check(read, history);
    LagLimit.check(read, history, maxLagNanos);
    oneHistory.checkAnswer(read);
    exactBuckets.check(read);
    ExactParts.check(read, history);
    ExactVersions.check(read, history);
  }
}
