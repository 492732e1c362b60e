package quarry.meta.listenerstore.upgrade;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.listenerstore.run.Found;
import quarry.meta.listenerstore.run.Layer;
import quarry.meta.listenerstore.run.RunPages;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.SortedKeys;
import quarry.meta.listenerstore.run.StoreFailures;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;

/** Ascending runs of the old format, read straight from the disk. Any thread may read it. */
public final class OldLevel implements Layer, AutoCloseable {
  /** An open run. Its root has the first key of each index page, and then the run's end. */
  record OldRun(RunSummary summary, Folder.Reader file, SortedKeys root) {}

  final List<OldRun> runs = new ArrayList<>();
  final SortedKeys ends;

  public OldLevel(Folder folder, List<RunSummary> summaries) {
    try {
      for (RunSummary summary : summaries) {
        runs.add(new OldRun(summary, folder.open(summary.name()), new SortedKeys(List.of())));
        runs.set(runs.size() - 1, withRoot(runs.getLast()));
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw StoreFailures.ofAny("open a run of an earlier release", e);
    }
    ends = new SortedKeys(runs.stream().map(run -> run.root.asList().getLast()).toList());
  }

  /** Returns the lowest key above all of its own. */
  public byte[] end() {
    return ends.asList().getLast();
  }

  public Entries entries() {
    return new OldEntries(this, null);
  }

  @Override
  public Entries entries(byte @Nullable [] to, RunPages pages) {
    return new OldEntries(this, to);
  }

  @Override
  public Found get(byte[] key, int length, long hash, RunPages pages, ByteWriter out) {
    Entries entry = new OldEntries(this, Keys.after(Arrays.copyOf(key, length)));
    if (!entry.seek(key, length)) {
      return Found.NOTHING;
    }
    if (!entry.isDelete && entry.loadValue()) {
      out.raw(entry.value, 0, entry.valueLength);
    }
    return entry.isDelete ? Found.DELETE : Found.VALUE;
  }

  @Override
  public long weightBelow(byte[] key, RunPages pages) {
    return new OldEntries(this, null).weightBelow(key);
  }

  /** It has none to offer, so a cursor steps over deletes unless nothing live follows them. */
  @Override
  public List<byte[]> landmarks(int tier, byte[] from, byte[] to, RunPages pages) {
    return List.of();
  }

  @Override
  public void close() {
    runs.forEach(run -> run.file.close());
  }

  private static OldRun withRoot(OldRun run) {
    List<byte[]> keys = new ArrayList<>();
    OldPages pages = new OldPages();
    OldPage page = new OldPage();
    for (int number = run.summary.rootAt(); number < run.summary.pages(); number++) {
      pages.read(run, number, page.bytes);
      page.openRows();
      for (int row = 0; row < page.rows(); row++) {
        page.readKey(row);
        keys.add(Arrays.copyOf(page.key, page.keyLength));
      }
    }
    return new OldRun(run.summary, run.file, new SortedKeys(keys));
  }
}
