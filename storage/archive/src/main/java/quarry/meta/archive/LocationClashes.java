package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import org.apache.commons.io.function.IOBiConsumer;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.sort.RowSorter;

/**
 * Finds the deleted objects whose location a live object has, or a deleted one that was written
 * later. It sorts both by location, in bounded memory. For one thread.
 */
final class LocationClashes implements Closeable {
  private static final int FILTER_BITS = 1 << 27;

  /** Hashes of the deleted locations, which keep most live objects out of the sort. */
  private final BitSet filter = new BitSet();

  /** Each value is a change that has a live object as its after, or a deleted one as its before. */
  private final RowSorter holders;

  private long added;

  LocationClashes(Path scratch) {
    holders = new RowSorter(scratch, RowSorter.BUFFER_BYTES / 4, (earlier, _) -> earlier);
  }

  /** All of these come before the live objects. */
  void addDeleted(BucketObjects run) throws IOException {
    for (ObjectRecord object : run.getObjectsList()) {
      if (!object.getLocation().isEmpty()) {
        filter.set(bitOf(object));
        add(run.getBucket(), object, false);
      }
    }
  }

  boolean isEmpty() {
    return filter.isEmpty();
  }

  void addLive(BucketObjects run) throws IOException {
    for (ObjectRecord object : run.getObjectsList()) {
      if (filter.get(bitOf(object))) {
        add(run.getBucket(), object, true);
      }
    }
  }

  /**
   * Gives each such deleted key, with the BUCKET/KEY that has its location.
   *
   * @param amongDeleted whether a location that only deleted objects share counts too
   */
  void forEach(boolean amongDeleted, IOBiConsumer<ByteString, String> clash) throws IOException {
    RowSorter.Rows rows = holders.sorted();
    ByteString location = ByteString.EMPTY;
    String lastHolder = "";
    boolean counts = false;
    for (RowSorter.Item row; (row = rows.next()) != null; ) {
      Change holder = Change.parseFrom(row.value());
      ByteString held = (holder.hasAfter() ? holder.getAfter() : holder.getBefore()).getLocation();
      if (!held.equals(location)) {
        location = held;
        counts = amongDeleted || holder.hasAfter();
        lastHolder = holder.getBucket() + "/" + holder.getKey().toStringUtf8();
      } else if (counts && !holder.hasAfter()) {
        clash.accept(holder.getKey(), lastHolder);
      }
    }
  }

  /** Within a location, live objects sort first, and then the deleted ones from the newest. */
  private void add(String bucket, ObjectRecord object, boolean live) throws IOException {
    ByteString location = object.getLocation();
    ByteBuffer order = ByteBuffer.allocate(Integer.BYTES + location.size() + 2 * Long.BYTES);
    location.copyTo(order.putInt(location.size()));
    order.putLong(live ? 0 : ~object.getVersion()).putLong(added++);
    ObjectRecord held = ObjectRecord.newBuilder().setLocation(location).build();
    Change.Builder holder = Change.newBuilder().setBucket(bucket).setKey(object.getKey());
    holders.add(
        order.array(),
        (live ? holder.setAfter(held) : holder.setBefore(held)).build().toByteArray());
  }

  private static int bitOf(ObjectRecord object) {
    return Math.floorMod(object.getLocation().hashCode(), FILTER_BITS);
  }

  @Override
  public void close() throws IOException {
    holders.close();
  }
}
