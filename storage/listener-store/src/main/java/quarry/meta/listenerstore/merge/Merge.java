package quarry.meta.listenerstore.merge;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.PageBuilder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.listenerstore.run.MergedEntries;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.RunWriter;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Row.Prior;

/** Merges layers into new runs, in steps of a fraction of a millisecond. */
public final class Merge {
  /** A step ends after this many entries or this many bytes of their values. */
  private static final int STEP_ENTRIES = 1024;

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
  private final List<Run> written = new ArrayList<>();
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

  /** The runs that are finished. */
  public List<Run> written() {
    return written;
  }

  /** Returns false once every run is written. */
  public boolean step() throws IOException {
    if (!started) {
      started = true;
      hasEntry = input.seek(new byte[0]);
    }
    long bytes = 0;
    for (int i = 0; hasEntry && i < stepEntries && bytes < STEP_BYTES; i++) {
      bytes += copy(input.entry(), toBase ? Prior.ABSENT : input.prior());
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

  /** A delete of a key that no older layer has goes, and so does the put that it shadows. */
  private int copy(Entries entry, Prior prior) throws IOException {
    if (entry.isDelete && prior == Prior.ABSENT) {
      return 0;
    }
    if (cuts.isDueBefore(entry, writer == null ? 0 : writer.bytes())
        || (writer != null && writer.isFull())) {
      endRun();
    }
    if (writer == null) {
      writer = output.create(toBase);
    }
    int length = !entry.isDelete && entry.loadValue() ? entry.valueLength : PageBuilder.DELETE;
    writer.add(entry.key, entry.keyLength, prior, entry.value, length);
    return Math.max(0, length);
  }

  private void endRun() throws IOException {
    if (writer != null) {
      written.add(output.open(writer.finish(), writer.table()));
      writer = null;
    }
  }
}
