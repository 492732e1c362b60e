package quarry.meta.hadoop;

import static org.apache.hadoop.util.functional.RemoteIterators.mappingRemoteIterator;
import static org.apache.hadoop.util.functional.RemoteIterators.toList;

import java.io.IOException;
import java.net.URI;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.s3a.S3AFileStatus;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.apache.hadoop.fs.s3a.S3ALocatedFileStatus;
import org.apache.hadoop.fs.s3a.S3ListRequest;
import org.apache.hadoop.fs.s3a.S3ListResult;
import org.apache.hadoop.fs.statistics.DurationTrackerFactory;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;
import org.jspecify.annotations.Nullable;

/**
 * S3A, with statuses, listings, globs and content summaries read from quarry-meta over its native
 * protocol. Data and writes stay with S3A, and so does every bucket that is not marked complete.
 * Set {@code fs.s3a.impl} to this class; docs/guides/hadoop.md has the other settings.
 */
public class QuarryFileSystem extends S3AFileSystem {
  /** Holds null if the settings leave this bucket to S3A, and once closed. */
  private final AtomicReference<@Nullable Routing> routing = new AtomicReference<>();

  @Override
  public void initialize(URI name, Configuration original) throws IOException {
    super.initialize(name, original);
    try {
      Optional<String> reason = Settings.reasonForPlainS3a(this);
      if (reason.isPresent()) {
        Routing.logPlainS3a(getBucket(), reason.get());
      } else {
        routing.set(new Routing(Settings.of(getConf()), this));
      }
    } catch (IOException | IllegalArgumentException e) {
      super.close();
      throw new IOException("Check the settings " + Settings.PREFIX + "*: " + e, e);
    }
  }

  @Override
  public FileStatus getFileStatus(Path path) throws IOException {
    Path qualified = makeQualified(path);
    if (isMagicCommitPath(qualified)) {
      // S3A may answer from its memory of an upload that is still to be committed.
      return super.getFileStatus(path);
    }
    return route(path, tree -> tree.existing(qualified), () -> super.getFileStatus(path));
  }

  @Override
  public boolean exists(Path path) throws IOException {
    return route(
        path, tree -> tree.status(makeQualified(path)).isPresent(), () -> super.exists(path));
  }

  @Override
  @SuppressWarnings("deprecation") // Hadoop deprecates it, and engines call it.
  public boolean isFile(Path path) throws IOException {
    return route(
        path, tree -> tree.file(makeQualified(path)).isPresent(), () -> super.isFile(path));
  }

  @Override
  @SuppressWarnings("deprecation") // As for isFile.
  public boolean isDirectory(Path path) throws IOException {
    return route(
        path, tree -> tree.isDirectory(makeQualified(path)), () -> super.isDirectory(path));
  }

  @Override
  public FileStatus[] listStatus(Path path) throws IOException {
    return route(
        path,
        tree -> toList(tree.children(makeQualified(path))).toArray(new FileStatus[0]),
        () -> super.listStatus(path));
  }

  @Override
  public RemoteIterator<FileStatus> listStatusIterator(Path path) throws IOException {
    return route(
        path,
        tree -> mappingRemoteIterator(tree.children(makeQualified(path)), status -> status),
        () -> super.listStatusIterator(path));
  }

  @Override
  public RemoteIterator<LocatedFileStatus> listLocatedStatus(Path path, PathFilter filter)
      throws IOException {
    return route(
        path,
        tree -> mappingRemoteIterator(tree.children(makeQualified(path), filter), this::located),
        () -> super.listLocatedStatus(path, filter));
  }

  @Override
  public RemoteIterator<LocatedFileStatus> listFiles(Path path, boolean recursive)
      throws IOException {
    return route(
        path,
        tree -> mappingRemoteIterator(tree.files(makeQualified(path), recursive), this::located),
        () -> super.listFiles(path, recursive));
  }

  @Override
  public FileStatus @Nullable [] globStatus(Path pattern, PathFilter filter) throws IOException {
    checkPath(pattern);
    return route(
            pattern,
            tree -> tree.glob(pattern, filter),
            () -> Optional.ofNullable(super.globStatus(pattern, filter)))
        .orElse(null);
  }

  @Override
  public ContentSummary getContentSummary(Path path) throws IOException {
    return route(
        path, tree -> tree.summary(makeQualified(path)), () -> super.getContentSummary(path));
  }

  @Override
  protected S3ListResult listObjects(
      S3ListRequest request, @Nullable DurationTrackerFactory tracker) throws IOException {
    return super.listObjects(DeltaListing.corrected(request, this), tracker);
  }

  @Override
  protected S3ListResult continueListObjects(
      S3ListRequest request, S3ListResult previous, DurationTrackerFactory tracker)
      throws IOException {
    return super.continueListObjects(DeltaListing.corrected(request, this), previous, tracker);
  }

  @Override
  public void close() throws IOException {
    try {
      super.close();
    } finally {
      Routing open = routing.getAndSet(null);
      if (open != null) {
        open.close();
      }
    }
  }

  private <T> T route(
      Path path, FunctionRaisingIOE<FileTree, T> natively, CallableRaisingIOE<T> plainS3a)
      throws IOException {
    Routing open = routing.get();
    return open == null ? plainS3a.apply() : open.route(path, natively, plainS3a);
  }

  private LocatedFileStatus located(S3AFileStatus status) throws IOException {
    return new S3ALocatedFileStatus(
        status, status.isFile() ? getFileBlockLocations(status, 0, status.getLen()) : null);
  }
}
