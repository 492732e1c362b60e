package quarry.meta.protocol;

import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import quarry.meta.protocol.wire.UsageColumns;

/** Packs objects, given in the order of a scan, into {@link UsageColumns}. For one thread. */
public final class UsageWriter {
  /** What an object usually takes besides its tail: three short numbers and a size. */
  private static final int NUMBER_BYTES = 6;

  /** Counts as a full page, so that long keys with short tails cannot flood the reader. */
  private static final int MAX_EXPANSION = 4;

  private final UsageColumns.Builder columns = UsageColumns.newBuilder();
  private final Map<String, Integer> classNumbers = new HashMap<>();
  private byte[] tails = new byte[0];
  private int tailBytes;
  private int classBytes;
  private long positionBytes;
  private byte[] last = new byte[0];
  private int lastLength;

  /** Adds the object whose {@link ScanPosition} is {@code buffer[from..to)}. */
  public void add(byte[] buffer, int from, int to, long size, String storageClass) {
    int length = to - from;
    int shared = Arrays.mismatch(last, 0, lastLength, buffer, from, to);
    int tail = length - shared;
    last = withRoom(last, length);
    tails = withRoom(tails, tailBytes + tail);
    System.arraycopy(buffer, from + shared, last, shared, tail);
    System.arraycopy(buffer, from + shared, tails, tailBytes, tail);
    lastLength = length;
    tailBytes += tail;
    positionBytes += length;
    columns.addSharedLengths(shared).addTailLengths(tail).addSizes(size);
    columns.addClassNumbers(numberOf(storageClass));
  }

  /** Whether the columns take about {@code maxBytes}, or stand for several times as many. */
  public boolean isFull(int maxBytes) {
    return tailBytes + classBytes + NUMBER_BYTES * columns.getSizesCount() >= maxBytes
        || positionBytes >= (long) MAX_EXPANSION * maxBytes;
  }

  /** The writer must not be used afterwards. */
  public UsageColumns finish() {
    return columns.setTails(UnsafeByteOperations.unsafeWrap(tails, 0, tailBytes)).build();
  }

  private int numberOf(String storageClass) {
    Integer number = classNumbers.get(storageClass);
    if (number == null) {
      number = classNumbers.size();
      classNumbers.put(storageClass, number);
      columns.addClassNames(storageClass);
      classBytes += storageClass.length();
    }
    return number;
  }

  private static byte[] withRoom(byte[] bytes, int length) {
    return length <= bytes.length ? bytes : Arrays.copyOf(bytes, 2 * length);
  }
}
