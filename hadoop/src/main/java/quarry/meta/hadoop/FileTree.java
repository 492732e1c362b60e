package quarry.meta.hadoop;

import static quarry.meta.hadoop.Retries.await;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.s3a.S3AFileStatus;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;
import org.apache.hadoop.util.functional.RemoteIterators;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Summary;
import quarry.meta.protocol.PathKeys;

/**
 * A bucket's records as files and directories, by S3A's rules. Paths must be qualified. A refusal
 * is thrown as {@link QuarryException}. Thread-safe.
 */
final class FileTree {
  private final Session session;
  private final Snapshots snapshots;
  private final Statuses statuses;
  private final Retries retries;
  private final View newest;

  FileTree(Session session, Snapshots snapshots, Statuses statuses, Retries retries) {
    this.session = session;
    this.snapshots = snapshots;
    this.statuses = statuses;
    this.retries = retries;
    this.newest = new View.Newest(session.async(), statuses);
  }

  Optional<S3AFileStatus> status(Path path) throws IOException {
    return retries.run(() -> ofOnePath(view -> await(view.status(statuses.keyOf(path)))));
  }

  private <T> T ofOnePath(FunctionRaisingIOE<View, T> read) throws IOException {
    try {
      return read.apply(newest);
    } catch (View.NeedsSnapshot e) {
      return inSnapshot(read);
    }
  }

  private <T> T inSnapshot(FunctionRaisingIOE<View, T> read) throws IOException {
    try (PinnedView pinned = snapshots.open(session, statuses, "", 1)) {
      return read.apply(pinned);
    }
  }

  S3AFileStatus existing(Path path) throws IOException {
    return status(path)
        .orElseThrow(() -> new FileNotFoundException("No such file or directory: " + path));
  }

  Optional<S3AFileStatus> file(Path path) throws IOException {
    return retries.run(() -> await(newest.file(statuses.keyOf(path))));
  }

  boolean isDirectory(Path path) throws IOException {
    return retries.run(() -> await(newest.directory(statuses.keyOf(path)))).isPresent();
  }

  /** Unlike S3A's other listings, this hides S3N's marker even from a caller that names it. */
  RemoteIterator<S3AFileStatus> children(Path path) throws IOException {
    boolean isMarker = path.getName().endsWith(PathKeys.S3N_MARKER_SUFFIX);
    return children(path, child -> !(isMarker && child.equals(path)));
  }

  RemoteIterator<S3AFileStatus> children(Path path, PathFilter filter) throws IOException {
    return list(path, false, status -> filter.accept(status.getPath()));
  }

  RemoteIterator<S3AFileStatus> files(Path path, boolean recursive) throws IOException {
    return list(path, recursive, S3AFileStatus::isFile);
  }

  /** Listing a file gives that file. It starts again if a directory appears between its reads. */
  private RemoteIterator<S3AFileStatus> list(
      Path path, boolean recursive, Predicate<S3AFileStatus> wanted) throws IOException {
    while (true) {
      Listing listing = new Listing(path, scan(path, recursive), wanted);
      if (listing.hasNext()) {
        return listing;
      }
      Optional<S3AFileStatus> found =
          listing.directoryExists() ? file(path) : Optional.of(existing(path));
      if (found.filter(S3AFileStatus::isDirectory).isEmpty()) {
        return RemoteIterators.remoteIteratorFromIterable(found.filter(wanted).stream().toList());
      }
    }
  }

  /** The result is absent if the pattern is a plain path that matches nothing. */
  Optional<FileStatus[]> glob(Path pattern, PathFilter filter) throws IOException {
    PathGlob glob = new PathGlob(pattern, statuses);
    FileStatus[] matches =
        retries
            .run(() -> glob.isPlainPath() ? ofOnePath(glob::matches) : inSnapshot(glob::matches))
            .stream()
            .filter(status -> filter.accept(status.getPath()))
            .sorted()
            .toArray(FileStatus[]::new);
    return glob.isPlainPath() && matches.length == 0 ? Optional.empty() : Optional.of(matches);
  }

  /** Starts again if the path changes its kind between the reads. */
  ContentSummary summary(Path path) throws IOException {
    while (true) {
      S3AFileStatus status = existing(path);
      if (status.isFile()) {
        return summaryOf(status.getLen(), 1, 0);
      }
      Optional<ContentSummary> summary = summaryOfDirectory(path);
      if (summary.isPresent()) {
        return summary.get();
      }
    }
  }

  private Optional<ContentSummary> summaryOfDirectory(Path path) throws IOException {
    String prefix = Statuses.prefixOf(statuses.keyOf(path));
    Summary totals = retries.run(() -> session.summarize(statuses.bucket(), prefix));
    if (totals.objects() == 0 && !path.isRoot()) {
      return Optional.empty();
    } else if (totals.hasIrregularKeys()) {
      return summaryByListing(path);
    }
    return Optional.of(
        summaryOf(
            totals.bytes().subtract(totals.markerBytes()).longValueExact(),
            totals.objects() - totals.markers(),
            totals.folders() + 1));
  }

  /** Counts paths, for a directory in which Hadoop hides some keys or gives them other names. */
  private Optional<ContentSummary> summaryByListing(Path path) throws IOException {
    boolean exists = path.isRoot();
    long bytes = 0;
    long files = 0;
    Set<Path> directories = new HashSet<>(Set.of(path));
    try (Scan scan = scan(path, true)) {
      for (Entry entry = scan.next(); entry != null; entry = scan.next()) {
        exists = true;
        if (entry.isHidden()) {
          continue;
        }
        Path directory = entry.status().getPath();
        if (entry.status().isFile()) {
          files++;
          bytes = Math.addExact(bytes, entry.status().getLen());
          directory = directory.getParent();
        }
        while (directory != null && directories.add(directory)) {
          directory = directory.getParent();
        }
      }
    }
    return exists ? Optional.of(summaryOf(bytes, files, directories.size())) : Optional.empty();
  }

  private Scan scan(Path path, boolean recursive) throws IOException {
    return new Scan(session, snapshots, statuses, retries, path, recursive);
  }

  private static ContentSummary summaryOf(long bytes, long files, long directories) {
    return new ContentSummary.Builder()
        .length(bytes)
        .fileCount(files)
        .directoryCount(directories)
        .spaceConsumed(bytes)
        .build();
  }
}
