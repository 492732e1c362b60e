package quarry.meta.ledgerview.mirror;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.ScanPosition;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Change;
import quarry.meta.sort.RowSorter;

/**
 * Changes that wait on the local disk, and come back as one for each key, in key order. A database
 * applies those much faster than scattered ones. For one thread.
 */
final class DeferredChanges implements AutoCloseable {
  /** Every view may hold four such buffers: two for each of two rounds. */
  private static final long BUFFER_BYTES = 8 << 20;

  private final Path scratch;
  private final RowSorter sorter;
  private RowSorter.@Nullable Rows sorted;
  private long count;

  DeferredChanges(Path scratch) {
    this.scratch = scratch;
    this.sorter = new RowSorter(scratch, BUFFER_BYTES, DeferredChanges::combine);
  }

  void add(Change change) {
    if (!change.hasBefore() && !change.hasAfter()) {
      return;
    }
    try {
      sorter.add(subjectOf(change), change.toByteArray());
      count++;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** An upload or an old version shares its key with others. No position begins with 0 or 1. */
  private static byte[] subjectOf(Change change) {
    if (change.getKind() == Change.Kind.OLD_VERSION) {
      // By rank, which tells a null version from the null marker that took its place.
      ByteString position = ScanPosition.of(change.getBucket(), change.getKey());
      long rank = VersionIds.rank(change.hasAfter() ? change.getAfter() : change.getBefore());
      return ByteBuffer.allocate(1 + Long.BYTES + position.size())
          .put((byte) 1)
          .putLong(rank)
          .put(position.toByteArray())
          .array();
    } else if (change.getKind() != Change.Kind.UPLOAD) {
      return ScanPosition.of(change.getBucket(), change.getKey()).toByteArray();
    }
    long id = (change.hasAfter() ? change.getAfter() : change.getBefore()).getUploadId();
    return ByteBuffer.allocate(1 + Long.BYTES).putLong(1, id).array();
  }

  /** How many have been added. */
  long count() {
    return count;
  }

  /** The net change to the next key, or null at the end. Nothing may be added afterwards. */
  @Nullable Change next() {
    try {
      sorted = sorted != null ? sorted : sorter.sorted();
      RowSorter.Item item = sorted.next();
      return item == null ? null : parse(item.value());
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    try {
      sorter.close();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static byte[] combine(byte[] earlier, byte[] later) {
    Change first = parse(earlier);
    Change.Builder both = parse(later).toBuilder().clearBefore();
    return (first.hasBefore() ? both.setBefore(first.getBefore()) : both).build().toByteArray();
  }

  private static Change parse(byte[] change) {
    try {
      return Change.parseFrom(change);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private UncheckedIOException failure(IOException cause) {
    return new UncheckedIOException(
        "a build cannot keep its changes in " + scratch + " (see --scratch): " + cause, cause);
  }
}
