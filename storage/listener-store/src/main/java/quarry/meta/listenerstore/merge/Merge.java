package quarry.meta.listenerstore.merge;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.Group;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.listenerstore.run.MergedEntries;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.RunWriter;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.listenerstore.run.UnpackedEntries;
import quarry.meta.namespace.store.Row.Prior;

/** Merges layers into new runs, in steps of a fraction of a millisecond. */
public final class Merge {
  /** A step ends after this many entries or this many bytes of their values. */
  private static final int STEP_ENTRIES = 512;

  private static final int STEP_BYTES = 256 << 10;

  /** Where new runs go. */
  public interface Output {
    RunWriter create(boolean isBase) throws IOException;

    Run open(RunSummary summary, PagePool.Table table);
  }

  private final MergedEntries input;
  private final RunBoundaries cuts;
  private final boolean toBase;
  private final Output output;
  private final int stepEntries;
  private final List<Run> written = new CopyOnWriteArrayList<>();
  private @Nullable RunWriter writer;
  private boolean started;
  private boolean hasEntry;

  /** With {@code toBase}, nothing lies below the layers, so no delete is kept. */
  public Merge(
      MergedEntries input, RunBoundaries cuts, boolean toBase, Output output, StoreLimits limits) {
    this.input = input;
    this.cuts = cuts;
    this.toBase = toBase;
    this.output = output;
    this.stepEntries = (int) Math.min(STEP_ENTRIES, 4L * limits.pageRows());
  }

  /** The runs that are finished. Any thread may read it. */
  public List<Run> written() {
    return written;
  }

  /** Whether it has no run in hand, and so takes little heap. A step ends with each run. */
  public boolean isBetweenRuns() {
    return writer == null;
  }

  /** Returns false once every run is written. */
  public boolean step() throws IOException {
    if (!started) {
      started = true;
      hasEntry = input.seek(new byte[0]);
    }
    long bytes = 0;
    for (int rows = 0; hasEntry && rows < stepEntries && bytes < STEP_BYTES; ) {
      Entries entry = input.entry();
      Prior prior = toBase ? Prior.ABSENT : input.prior();
      if (entry.isDelete && prior == Prior.ABSENT) {
        // No older layer has the key, so the delete goes, and so does any put that it shadows.
        rows++;
      } else if (endsRunBefore(entry)) {
        return true;
      } else if (entry instanceof UnpackedEntries level && isUntouched(level)) {
        writer().copy(level.rows);
        level.moveToLastOfGroup();
        rows += level.row() + 1;
      } else {
        writer().add(entry, prior);
        bytes += entry.isDelete ? 0 : entry.valueLength;
        rows++;
      }
      hasEntry = input.next();
    }
    if (!hasEntry) {
      endRun();
    }
    return hasEntry;
  }

  /** Ends it, finished or not. */
  public void close() {
    input.close();
    if (writer != null) {
      writer.abandon();
      writer = null;
    }
  }

  /** Whether a layer is at the start of a group that can go into the new run as it is. */
  private boolean isUntouched(UnpackedEntries level) {
    Group group = level.rows.group;
    if (level.row() > 0 || !group.canBeCopied(toBase) || input.isShadowing()) {
      return false;
    }
    Entries other = input.runnerUp();
    return !(group.isSmall() && hasNewNeighbour(level, other))
        && (other == null || level.rows.endsBelow(other.key, other.keyAt, other.keyLength))
        && cuts.spares(level.rows);
  }

  private boolean hasNewNeighbour(UnpackedEntries level, @Nullable Entries next) {
    return (writer != null && writer.isPacking())
        || (next != null && level.sharedWith(next) > level.rows.group.sharedWithNext());
  }

  private boolean endsRunBefore(Entries entry) throws IOException {
    boolean isDue = cuts.isDueBefore(entry, writer == null ? 0 : writer.bytes());
    if (writer == null || !(isDue || writer.isFull())) {
      return false;
    }
    endRun();
    return true;
  }

  private RunWriter writer() throws IOException {
    if (writer == null) {
      writer = output.create(toBase);
    }
    return writer;
  }

  private void endRun() throws IOException {
    if (writer != null) {
      written.add(output.open(writer.finish(), writer.table()));
      writer = null;
    }
  }
}
