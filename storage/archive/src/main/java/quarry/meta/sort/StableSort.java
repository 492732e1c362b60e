package quarry.meta.sort;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sorts any number of values by bucket and key, in bounded memory. It keeps all the values of one
 * key, in the order of their numbers. Several threads can fill it, each through a lane of its own,
 * and then read ranges of it.
 */
public final class StableSort implements Closeable {
  /** Each lane has two buffers, and the collector needs as much again twice over. */
  private static final int HEAP_PER_BUFFER_BYTE = 6;

  private final List<RowSorter> lanes = new ArrayList<>();
  private final List<SortedFile> files = new ArrayList<>();

  /** Values in order. For one thread. */
  public interface Values {
    @Nullable Value next() throws IOException;
  }

  /** Some neighbouring keys, each with all of its values. */
  public interface Range {
    Values read() throws IOException;
  }

  /** A value, with its place in the order. */
  public static final class Value {
    private final RowSorter.Item item;

    private Value(RowSorter.Item item) {
      this.item = item;
    }

    public byte[] bytes() {
      return item.value();
    }

    public String bucket() {
      return new String(item.key(), 0, bucketLength(), StandardCharsets.US_ASCII);
    }

    private int bucketLength() {
      int end = 0;
      while (item.key()[end] != 0) {
        end++;
      }
      return end;
    }

    public ByteString key() {
      byte[] order = item.key();
      int start = bucketLength() + 1;
      byte[] key = new byte[order.length - start - 1 - Long.BYTES];
      for (int i = 0; i < key.length; i++) {
        key[i] = (byte) (order[start + i] - 1);
      }
      return UnsafeByteOperations.unsafeWrap(key);
    }

    public boolean hasKeyOf(Value other) {
      byte[] mine = item.key();
      byte[] theirs = other.item.key();
      return Arrays.equals(
          mine, 0, mine.length - Long.BYTES, theirs, 0, theirs.length - Long.BYTES);
    }
  }

  /** Makes an empty one, which keeps nameless files in the folder once its memory is full. */
  public StableSort(Path scratch, int laneCount) {
    long share = Runtime.getRuntime().maxMemory() / HEAP_PER_BUFFER_BYTE / laneCount;
    for (int lane = 0; lane < laneCount; lane++) {
      lanes.add(
          new RowSorter(scratch, Math.min(share, RowSorter.BUFFER_BYTES), (_, later) -> later));
    }
  }

  /** Takes a value under a valid bucket and key. No two may have the same number. */
  public void add(int lane, String bucket, ByteString key, long number, byte[] value)
      throws IOException {
    int start = bucket.length() + 1;
    int end = start + key.size();
    byte[] order = Arrays.copyOf(bucket.getBytes(StandardCharsets.US_ASCII), end + 1 + Long.BYTES);
    key.copyTo(order, start);
    // UTF-8 has no byte 255, so raising each by one frees 0 to end the key, and keeps the order.
    for (int i = start; i < end; i++) {
      order[i]++;
    }
    ByteBuffer.wrap(order).putLong(end + 1, number);
    lanes.get(lane).add(order, value);
  }

  /** Ends the filling, and returns every value. */
  public Values all() throws IOException {
    return lanes.size() > 1 ? cut(1).getFirst().read() : values(lanes.getFirst().sorted(), null);
  }

  /** Ends the filling, and returns up to this many ranges of about one size, in order. */
  public List<Range> cut(int most) throws IOException {
    List<CompletableFuture<List<SortedFile>>> spills =
        lanes.stream().map(lane -> Background.start(lane::spillAll)).toList();
    // No lane may be closed while it writes.
    spills.forEach(spill -> spill.handle((_, _) -> true).join());
    for (CompletableFuture<List<SortedFile>> spill : spills) {
      files.addAll(Background.await(spill));
    }
    List<byte[]> starts = starts(most);
    List<Range> ranges = new ArrayList<>();
    for (int i = 0; i < starts.size(); i++) {
      byte[] from = starts.get(i);
      byte[] to = i + 1 < starts.size() ? starts.get(i + 1) : null;
      ranges.add(() -> values(lanes.getFirst().merge(files, from), to));
    }
    return ranges;
  }

  /** How many ranges can be read at once in half the heap. */
  public int mostReaders() {
    long each = (files.size() + 1L) * SortedFile.READER_BYTES;
    return Math.clamp(Runtime.getRuntime().maxMemory() / 2 / each, 1, Integer.MAX_VALUE);
  }

  private List<byte[]> starts(int most) {
    List<SortedFile.Frame> frames =
        files.stream()
            .flatMap(file -> file.frames.stream())
            .sorted(Comparator.comparing(SortedFile.Frame::firstKey, Arrays::compareUnsigned))
            .toList();
    long total = frames.stream().mapToLong(SortedFile.Frame::rows).sum();
    List<byte[]> starts = new ArrayList<>(List.of(new byte[0]));
    long passed = 0;
    for (SortedFile.Frame frame : frames) {
      // Without its number, it lies below every value of its key.
      byte[] start = Arrays.copyOf(frame.firstKey(), frame.firstKey().length - Long.BYTES);
      if (passed * most >= total * starts.size() && !Arrays.equals(start, starts.getLast())) {
        starts.add(start);
      }
      passed += frame.rows();
    }
    return starts;
  }

  private static Values values(RowSorter.Rows rows, byte @Nullable [] below) {
    return () -> {
      RowSorter.Item item = rows.next();
      return item == null || (below != null && Arrays.compareUnsigned(item.key(), below) >= 0)
          ? null
          : new Value(item);
    };
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(lanes.toArray(Closeable[]::new));
  }
}
