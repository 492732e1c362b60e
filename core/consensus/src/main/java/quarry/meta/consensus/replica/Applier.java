package quarry.meta.consensus.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Checkpoints;
import quarry.meta.consensus.DiskAllowance;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.StateMachine;
import quarry.meta.consensus.catchup.LogLeases;
import quarry.meta.consensus.history.EraRecorder;
import quarry.meta.consensus.history.Lineage;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.protocol.FormatLevel;

/**
 * Feeds committed entries to the state machine, a few bounded batches at a time, and compacts the
 * log behind what the state machine has flushed.
 */
final class Applier {
  /** One batch being applied and two ready, so that the state machine never waits for the next. */
  private static final int MAX_OUTSTANDING = 3;

  private static final long MAX_OUTSTANDING_BYTES = 2 << 20;

  private static final long COMPACTION_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Each flush makes a small file, so even a tiny retention must not cause a stream of them. */
  private static final long MIN_FLUSH_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final ReplicaSettings settings;
  private final Log log;
  private final StateMachine stateMachine;
  private final Checkpoints checkpoints;
  private DiskAllowance space;
  private StateMetadata submitted;
  private volatile StateMetadata applied;
  private Consumer<Lineage> lineageReader = _ -> {};
  private Lineage lineage;
  private @Nullable Membership led;
  private int outstanding;
  private long outstandingBytes;
  private boolean fetching;
  private long bytesSinceFlush;
  private long nextCompactionNanos;
  private long nextFlushNanos;
  private long heldAfterIndex = Long.MAX_VALUE;

  Applier(ReplicaSettings settings, Host host) {
    this.settings = settings;
    this.space = DiskAllowance.ample(settings.logRetentionBytes());
    this.log = host.log();
    this.stateMachine = host.stateMachine();
    this.checkpoints = host.checkpoints();
    this.submitted = stateMachine.stateMetadata();
    this.applied = submitted;
    this.lineage = Lineage.of(submitted);
    this.nextCompactionNanos = host.clock().nanos();
    this.nextFlushNanos = nextCompactionNanos;
    joinLogToState();
  }

  /** Goes on from the checkpoint that has just been installed. */
  void restart() {
    submitted = stateMachine.stateMetadata();
    applied = submitted;
    lineage = Lineage.of(submitted);
    joinLogToState();
    showLineage();
  }

  void showErasTo(Consumer<Lineage> reader) {
    lineageReader = reader;
    showLineage();
  }

  /** Takes the log's newest membership while this replica leads, and otherwise null. */
  void onLeading(@Nullable Membership newest) {
    if (led != null || newest != null) {
      led = newest;
      showLineage();
    }
  }

  DiskAllowance space() {
    return space;
  }

  void onSpace(DiskAllowance latest) {
    space = latest;
  }

  /** Keeps the entries after an index beyond the retention, as far as the disk has room. */
  void holdLogAfter(long index) {
    heldAfterIndex = index;
  }

  /** What readers can see. */
  StateMetadata applied() {
    return applied;
  }

  /** The data that this replica has to lose, which readers cannot see while it is converted. */
  StateMetadata held() {
    return Objects.requireNonNullElse(checkpoints.unfinishedConversion(), applied);
  }

  /** Safe on any thread. */
  int formatLevel() {
    return FormatLevel.of(applied.getMembership().getFormatLevel());
  }

  boolean needsCheckpoint() {
    return submitted.getPosition().getIndex() < log.base().getIndex()
        || checkpoints.unfinishedConversion() != null;
  }

  boolean isIdle() {
    return outstanding == 0 && !fetching;
  }

  /** Has no deadline: the log grows only while something else makes the host poll. */
  void poll(long now, long commitIndex) {
    if (needsCheckpoint()) {
      return;
    }
    while (!fetching && hasRoom() && nextIndex() <= commitIndex) {
      List<Entry> entries = log.recent(nextIndex(), commitIndex, settings.batchBytes());
      if (entries == null) {
        fetching = true;
        log.fetch(nextIndex(), commitIndex, settings.batchBytes(), this::onFetched);
      } else {
        submit(entries);
      }
    }
    if (now >= nextCompactionNanos) {
      nextCompactionNanos = now + COMPACTION_INTERVAL_NANOS;
      compact(now);
    }
  }

  /**
   * The state holds only committed entries, so a log that ends before it, or disagrees with it, has
   * nothing left to apply. A log that agrees keeps its suffix.
   */
  private void joinLogToState() {
    Position state = held().getPosition();
    if (state.getIndex() < log.base().getIndex()) {
      return;
    }
    if (!HashChain.holds(log, state)) {
      log.resetKeeping(state);
    }
    log.noteMembership(state.getIndex(), held().getMembership(), Lineage.of(held())::eraAt);
  }

  /** An entry can be larger than all the batches together, and is then held alone. */
  private boolean hasRoom() {
    return outstanding < MAX_OUTSTANDING && outstandingBytes < MAX_OUTSTANDING_BYTES;
  }

  private long nextIndex() {
    return submitted.getPosition().getIndex() + 1;
  }

  private void onFetched(List<Entry> entries) {
    fetching = false;
    if (!entries.isEmpty() && !needsCheckpoint()) {
      submit(entries);
    }
  }

  private void submit(List<Entry> entries) {
    long bytes = entries.stream().mapToLong(Entry::getSerializedSize).sum();
    bytesSinceFlush += bytes;
    outstandingBytes += bytes;
    StateMetadata after = EraRecorder.stateAfter(submitted, entries);
    submitted = after;
    lineage = Lineage.of(after);
    showLineage();
    outstanding++;
    stateMachine.apply(
        entries,
        after,
        () -> {
          outstanding--;
          outstandingBytes -= bytes;
          applied = after;
        });
  }

  /** A leader answers writes before it applies them, so its last era includes the log's tail. */
  private void showLineage() {
    Position known = submitted.getPosition();
    boolean tailIsOfLastEra =
        led != null
            && led.getIndex() <= known.getIndex()
            && log.last().getTerm() == known.getTerm();
    lineageReader.accept(tailIsOfLastEra ? lineage.through(log.last().getIndex()) : lineage);
  }

  private void compact(long now) {
    long upTo = Math.min(stateMachine.flushedIndex(), applied.getPosition().getIndex());
    if (upTo > log.base().getIndex()) {
      log.compact(Math.min(upTo, heldAfterIndex), space.logBytes());
      if (heldAfterIndex < upTo) {
        // The log counts a tiny entry by the heap that it takes, which a lease's bytes leave out.
        long extraBytes = Math.min(LogLeases.MAX_BYTES, space.mostLogBytes() - space.logBytes());
        log.compact(upTo, space.logBytes() + extraBytes);
      }
    }
    if (bytesSinceFlush > space.flushBytes() && now >= nextFlushNanos) {
      bytesSinceFlush = 0;
      nextFlushNanos = now + MIN_FLUSH_INTERVAL_NANOS;
      stateMachine.requestFlush();
    }
  }
}
