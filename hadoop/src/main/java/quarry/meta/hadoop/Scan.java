package quarry.meta.hadoop;

import java.io.IOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIOException;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Session;

/**
 * Every entry in or under a directory, as of one log index.
 *
 * <p>If its snapshot is lost, it starts again in a new one, and passes over as many entries as it
 * has returned. If those are unchanged, the whole result is exactly the new snapshot's. Otherwise
 * it fails.
 */
final class Scan implements AutoCloseable {
  private static final Cleaner CLEANER = Cleaner.create();

  /** The most that a node gives. Short ranges let more of each be read ahead. */
  private static final int RANGES = 64;

  private static final int RANGES_AHEAD = 4;
  private static final int PAGES_AHEAD = 8;

  private record Pinned(PinnedView view, ReadAhead pages, Cleaner.Cleanable release) {}

  private final Session session;
  private final Snapshots snapshots;
  private final Statuses statuses;
  private final Retries retries;
  private final Path directory;
  private final String prefix;
  private final boolean recursive;
  private final Fingerprint returned = new Fingerprint();
  private Iterator<Entry> page = Collections.emptyIterator();
  private @Nullable Pinned pinned;
  private boolean hasMorePages = true;

  /** Reads the first page. A listing that fits in it needs no snapshot. */
  Scan(
      Session session,
      Snapshots snapshots,
      Statuses statuses,
      Retries retries,
      Path directory,
      boolean recursive)
      throws IOException {
    this.session = session;
    this.snapshots = snapshots;
    this.statuses = statuses;
    this.retries = retries;
    this.directory = directory;
    this.prefix = Statuses.prefixOf(statuses.keyOf(directory));
    this.recursive = recursive;
    ListPage first = retries.run(() -> session.list(query()));
    if (!first.hasMore()) {
      page = statuses.entries(first, key -> true).iterator();
      hasMorePages = false;
    }
  }

  /** Returns null at the end. After a failure, it may be called again. */
  @Nullable Entry next() throws IOException {
    if (pinned != null) {
      pinned.view().touch();
    }
    while (!page.hasNext() && hasMorePages) {
      page = retries.run(this::nextPage).iterator();
    }
    return page.hasNext() ? page.next() : null;
  }

  private List<Entry> nextPage() throws IOException {
    try {
      boolean isNew = pinned == null;
      if (pinned == null) {
        pinned = pin();
      }
      ReadAhead pages = pinned.pages();
      List<Entry> entries = isNew ? skipReturned(pages) : pages.next();
      returned.addAll(entries);
      if (!pages.hasNext()) {
        hasMorePages = false;
        close();
      }
      return entries;
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Hadoop's callers drop listings without closing them, so the collector also ends the pin. */
  private Pinned pin() {
    PinnedView view = snapshots.open(session, statuses, prefix, recursive ? RANGES : 1);
    Cleaner.Cleanable release = CLEANER.register(this, view::close);
    List<ListQuery> queries =
        recursive ? view.ranges().stream().map(query()::within).toList() : List.of(query());
    return new Pinned(
        view,
        new ReadAhead(view, queries, key -> true, RANGES_AHEAD, PAGES_AHEAD, view::close),
        release);
  }

  /** Returns the rest of the page on which the entries that were already returned end. */
  private List<Entry> skipReturned(ReadAhead pages) throws IOException {
    Fingerprint skipped = new Fingerprint();
    List<Entry> rest = List.of();
    while (skipped.count() < returned.count() && pages.hasNext()) {
      List<Entry> entries = pages.next();
      int count = (int) Math.min(entries.size(), returned.count() - skipped.count());
      skipped.addAll(entries.subList(0, count));
      rest = entries.subList(count, entries.size());
    }
    if (!skipped.matches(returned)) {
      throw new PathIOException(
          directory.toString(),
          "The listing lost its snapshot, and the part already listed has changed; list it again");
    }
    return rest;
  }

  private ListQuery query() {
    return statuses.query(prefix).delimiter(recursive ? "" : "/");
  }

  /**
   * Ends the snapshot, but not the scan. Hadoop closes an iterator that has failed, and a caller
   * that then tries again must not take that for the end.
   */
  @Override
  public void close() {
    if (pinned != null) {
      pinned.release().clean();
      pinned = null;
    }
  }
}
