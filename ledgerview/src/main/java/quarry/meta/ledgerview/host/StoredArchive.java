package quarry.meta.ledgerview.host;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ChangeReader;
import quarry.meta.archive.Point;
import quarry.meta.archive.upgrade.ArchivedOwners;
import quarry.meta.client.ChangePages;
import quarry.meta.follow.History;
import quarry.meta.follow.SourceReader;
import quarry.meta.follow.WitnessedTime;
import quarry.meta.ledgerview.audit.ArchivedUsage;
import quarry.meta.ledgerview.billing.LogArchive;
import quarry.meta.ledgerview.billing.UsageAtIndex;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.remote.Location;

/**
 * The folder or bucket that {@code quarry-meta archive} writes, perhaps at this moment. For one
 * thread.
 */
public final class StoredArchive implements LogArchive, Closeable {
  private final Location location;
  private final SourceReader cluster;
  private @Nullable ChangeReader reader;
  private long readerIndex;

  public StoredArchive(Location location, SourceReader cluster) {
    this.location = location;
    this.cluster = cluster;
  }

  @Override
  public @Nullable ChangePage pageAfter(long index, History history) {
    try {
      ChangePage page = reader != null && readerIndex == index ? reader.next() : null;
      if (page == null) {
        page = firstPage(index, history.hash());
      }
      if (page != null) {
        ArchivedOwners.requireChanges(page);
      }
      readerIndex = page == null ? -1 : page.getLastIndex();
      return page;
    } catch (IOException e) {
      readerIndex = -1;
      throw unreadable(e);
    }
  }

  /** Begins one entry early if it can, to compare the hash: format level 1 has no history ids. */
  private @Nullable ChangePage firstPage(long index, long hash) throws IOException {
    close();
    Archive archive = open();
    if (!archive.holdsChangesAfter(index)) {
      return null;
    }
    reader = archive.changesAfter(archive.holdsChangesAfter(index - 1) ? index - 1 : index);
    ChangePage page = requireNonNull(reader.next());
    for (ChangeEntry entry : ChangePages.allEntries(page)) {
      if (entry.getIndex() == index
          && hash != 0
          && entry.getHash() != 0
          && entry.getHash() != hash) {
        throw ofAnotherLog();
      }
    }
    return page;
  }

  @Override
  public @Nullable UsageAtIndex usageAfterGap(long index) {
    try {
      Archive archive = open();
      Optional<Point> base = archive.bases().stream().filter(b -> b.index() > index).findFirst();
      return base.isEmpty() ? null : ArchivedUsage.at(archive, base.get());
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  @Override
  public long endIndex() {
    try {
      return open().end().index();
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  @Override
  public CompletableFuture<List<WitnessedTime.Dispute>> disputes() {
    return CompletableFuture.supplyAsync(this::readDisputes, Thread::startVirtualThread);
  }

  private List<WitnessedTime.Dispute> readDisputes() {
    try {
      return open().witnessed().disputes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Archive open() throws IOException {
    Archive archive = Archive.open(location);
    if (!archive.clusterId().equals(cluster.clusterId())
        || (archive.historyId() != 0 && archive.historyId() != cluster.historyId())) {
      throw ofAnotherLog();
    }
    return archive;
  }

  private static IOException ofAnotherLog() {
    return new IOException("it is of another cluster or history");
  }

  private UncheckedIOException unreadable(IOException cause) {
    return new UncheckedIOException(
        "billing waits for the archive in %s, which cannot be used: %s. Without --archive, the"
                .formatted(location, cause.getMessage())
            + " mirror goes on and marks the periods incomplete",
        cause);
  }

  @Override
  public void close() throws IOException {
    try (ChangeReader _ = reader) {
      reader = null;
    }
  }
}
