package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOBiConsumer;
import quarry.meta.archive.Holder.Fate;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.StoredRow;
import quarry.meta.sort.RowSorter;

/**
 * Finds the deleted objects that were not the last holder of all their blobs, parts included.
 * Another holder comes later if it is live, was written later, or outlasted the object and is not
 * being brought back as well. It does not matter if the two {@link BlobRule#mayShareWith may
 * share}, unless no count covers the blob and its very last holder went on purpose.
 *
 * <p>It sorts holders by location, in bounded memory. Call the methods in the order in which they
 * are declared, on one thread.
 */
final class LocationClashes implements Closeable {
  private static final int FILTER_BITS = 1 << 27;
  private static final long SORT_BYTES = RowSorter.BUFFER_BYTES / 4;

  // What follows a location or an upload's id in a sorted key.
  private static final byte LAST_TO_END = 0;
  private static final byte FIRST = 1;
  private static final byte THEN = 2;

  /** Hashes of the locations and uploads that matter, which keep most holders out of the sorts. */
  private final BitSet filter = new BitSet();

  /**
   * For each location: the holder that ended last, those that stood longest under each rule, then
   * all from the newest.
   */
  private final RowSorter byLocation;

  /** For each upload: the locations of its parts, then its holders. */
  private final RowSorter byUpload;

  LocationClashes(Path scratch) {
    byLocation = new RowSorter(scratch, SORT_BYTES, LocationClashes::combine);
    byUpload = new RowSorter(scratch, SORT_BYTES, (a, b) -> a.length == 0 ? a : combine(a, b));
  }

  void addRestored(String bucket, ObjectRecord object) throws IOException {
    if (!object.getLocation().isEmpty()) {
      filter.set(bitOf(object.getLocation()));
    }
    if (object.getUploadId() != 0) {
      filter.set(bitOf(object.getUploadId()));
    }
    // It is combined with the holder that its delete adds.
    ByteString name = Holder.nameOf(bucket, object.getKey());
    add(object, new Holder(name, object.getVersion(), BlobRule.SOLE, 0, Fate.RESTORED));
  }

  boolean isEmpty() {
    return filter.isEmpty();
  }

  /** Takes any other row, to learn the locations of the restored objects' parts. */
  void findPart(StoredRow row) {
    ByteString location = locationOf(row);
    if (!location.isEmpty() && filter.get(bitOf(uploadOf(row)))) {
      filter.set(bitOf(location));
    }
  }

  /** Takes any other row, to learn which uploads hold a location that matters. */
  void addPart(StoredRow row) throws IOException {
    ByteString location = locationOf(row);
    if (!location.isEmpty() && filter.get(bitOf(location))) {
      filter.set(bitOf(uploadOf(row)));
      byUpload.add(
          bytesOf(uploadOf(row)).concat(tag(FIRST)).concat(location).toByteArray(), new byte[0]);
    }
  }

  void add(ObjectRecord record, Holder holder) throws IOException {
    if (!record.getLocation().isEmpty() && filter.get(bitOf(record.getLocation()))) {
      add(record.getLocation(), holder);
    }
    if (record.getUploadId() != 0 && filter.get(bitOf(record.getUploadId()))) {
      byUpload.add(keyOf(bytesOf(record.getUploadId()), holder), holder.encode());
    }
  }

  /**
   * Gives each such object with a later holder, once for each of its blobs that has one.
   *
   * @param rule of the bucket into which the objects would be imported
   */
  void forEach(BlobRule rule, IOBiConsumer<Holder, Holder> clash) throws IOException {
    addHoldersOfParts();
    Map<BlobRule, Holder> longest = new EnumMap<>(BlobRule.class);
    Map<BlobRule, Holder> newest = new EnumMap<>(BlobRule.class);
    Optional<Holder> freer = Optional.empty();
    byte[] location = {};
    RowSorter.Rows rows = byLocation.sorted();
    for (RowSorter.Item row; (row = rows.next()) != null; ) {
      int length = Long.BYTES + (int) ByteBuffer.wrap(row.key()).getLong();
      if (!Arrays.equals(location, 0, location.length, row.key(), 0, length)) {
        location = Arrays.copyOf(row.key(), length);
        longest.clear();
        newest.clear();
      }
      Holder holder = Holder.decode(row.value());
      if (row.key()[length] == LAST_TO_END) {
        boolean isFreed = holder.fate() == Fate.STANDS && holder.end() != Holder.LIVE;
        freer = Optional.of(holder).filter(_ -> isFreed && rule != BlobRule.COUNTED);
        continue;
      }
      if (holder.fate() == Fate.RESTORED) {
        Optional<Holder> later =
            Stream.concat(
                    longest.values().stream().filter(other -> other.end() > holder.end()),
                    newest.values().stream())
                .filter(other -> !rule.mayShareWith(other.rule()))
                .findFirst();
        if (later.isPresent() || freer.isPresent()) {
          clash.accept(holder, later.orElseGet(freer::orElseThrow));
        }
      }
      (row.key()[length] == FIRST ? longest : newest).putIfAbsent(holder.rule(), holder);
    }
  }

  private void addHoldersOfParts() throws IOException {
    List<ByteString> parts = new ArrayList<>();
    long upload = 0;
    RowSorter.Rows rows = byUpload.sorted();
    for (RowSorter.Item row; (row = rows.next()) != null; ) {
      ByteBuffer key = ByteBuffer.wrap(row.key());
      long id = key.getLong();
      if (id != upload) {
        upload = id;
        parts.clear();
      }
      if (key.get() == FIRST) {
        parts.add(ByteString.copyFrom(key));
      } else {
        for (ByteString location : parts) {
          add(location, Holder.decode(row.value()));
        }
      }
    }
  }

  private void add(ByteString location, Holder holder) throws IOException {
    ByteString group = bytesOf(location.size()).concat(location);
    byLocation.add(keyOf(group, holder), holder.encode());
    Holder asEnded = holder.fate() == Fate.RESTORED ? holder.with(Fate.DELETED) : holder;
    byLocation.add(group.concat(tag(LAST_TO_END)).toByteArray(), asEnded.encode());
    if (holder.fate() == Fate.STANDS) {
      ByteString ofRule =
          group.concat(tag(FIRST)).concat(ByteString.copyFromUtf8(holder.rule().name()));
      byLocation.add(ofRule.toByteArray(), holder.encode());
    }
  }

  private static byte[] keyOf(ByteString group, Holder holder) {
    return group
        .concat(tag(THEN))
        .concat(bytesOf(~holder.version()))
        .concat(holder.name())
        .toByteArray();
  }

  /** Keeps the holder that ends later, and that either is restored. */
  private static byte[] combine(byte[] earlier, byte[] later) {
    Holder a = Holder.decode(earlier);
    Holder b = Holder.decode(later);
    Holder last = a.end() > b.end() ? a : b;
    return (a.fate() == Fate.RESTORED || b.fate() == Fate.RESTORED
            ? last.with(Fate.RESTORED)
            : last)
        .encode();
  }

  private static ByteString locationOf(StoredRow row) {
    return OtherRows.isPart(row)
        ? PartRows.decode(row.getValue().toByteArray()).getLocation()
        : ByteString.EMPTY;
  }

  private static long uploadOf(StoredRow part) {
    return PartRows.idOf(part.getKey().toByteArray());
  }

  private static ByteString bytesOf(long number) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }

  private static ByteString tag(byte tag) {
    return ByteString.copyFrom(new byte[] {tag});
  }

  private static int bitOf(Object locationOrUpload) {
    return Math.floorMod(locationOrUpload.hashCode(), FILTER_BITS);
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(byLocation, byUpload);
  }
}
