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

  static FileNotFoundException notFound(Path path) {
    return new FileNotFoundException("No such file or directory: " + path);
  }

  Optional<S3AFileStatus> status(Path path) throws IOException {
    return retries.run(() -> await(newest.status(statuses.keyOf(path))));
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

  /** Listing a file gives that file. */
  private RemoteIterator<S3AFileStatus> list(
      Path path, boolean recursive, Predicate<S3AFileStatus> wanted) throws IOException {
    Listing listing = new Listing(path, scan(path, recursive), wanted);
    if (listing.hasNext()) {
      return listing;
    }
    Optional<S3AFileStatus> file = file(path);
    if (file.isEmpty() && !listing.directoryExists()) {
      // A file may have become a directory between the two reads. S3A also lists again.
      Listing again = new Listing(path, scan(path, recursive), wanted);
      if (!again.directoryExists()) {
        throw notFound(path);
      }
      return again;
    }
    return RemoteIterators.remoteIteratorFromIterable(file.filter(wanted).stream().toList());
  }

  /** The result is absent if the pattern is a plain path that matches nothing. */
  Optional<FileStatus[]> glob(Path pattern, PathFilter filter) throws IOException {
    PathGlob glob = new PathGlob(pattern, statuses);
    FileStatus[] matches =
        retries
            .run(
                () -> {
                  if (glob.isPlainPath()) {
                    return glob.matches(newest);
                  }
                  try (PinnedView pinned = snapshots.open(session, statuses, "", 1)) {
                    return glob.matches(pinned);
                  }
                })
            .stream()
            .filter(status -> filter.accept(status.getPath()))
            .sorted()
            .toArray(FileStatus[]::new);
    return glob.isPlainPath() && matches.length == 0 ? Optional.empty() : Optional.of(matches);
  }

  ContentSummary summary(Path path) throws IOException {
    Optional<S3AFileStatus> file = file(path);
    if (file.isPresent()) {
      return summaryOf(file.get().getLen(), 1, 0);
    }
    String prefix = Statuses.prefixOf(statuses.keyOf(path));
    Summary totals = retries.run(() -> session.summarize(statuses.bucket(), prefix));
    if (totals.objects() == 0 && !path.isRoot()) {
      throw notFound(path);
    } else if (totals.hasIrregularKeys()) {
      return summaryByListing(path);
    }
    return summaryOf(
        totals.bytes().subtract(totals.markerBytes()).longValueExact(),
        totals.objects() - totals.markers(),
        totals.folders() + 1);
  }

  /** Counts paths, for a directory in which Hadoop hides some keys or gives them other names. */
  private ContentSummary summaryByListing(Path path) throws IOException {
    long bytes = 0;
    long files = 0;
    Set<Path> directories = new HashSet<>(Set.of(path));
    try (Scan scan = scan(path, true)) {
      for (Entry entry = scan.next(); entry != null; entry = scan.next()) {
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
    return summaryOf(bytes, files, directories.size());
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
