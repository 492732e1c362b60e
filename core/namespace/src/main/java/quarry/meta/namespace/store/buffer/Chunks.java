package quarry.meta.namespace.store.buffer;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Equal arrays that {@link RowArena}s use over and over, so that no collection has to copy recent
 * rows. It keeps as many as were ever in use at once, until the heap runs short. Any thread may
 * take and give back.
 */
public final class Chunks {
  private static final int MIN_BYTES = 256 << 10;
  private static final int MAX_BYTES = 8 << 20;

  /** A buffer wastes half a chunk on average. */
  private static final int CHUNKS_PER_BUFFER = 16;

  /** With its header, a large chunk then fills whole regions of the heap. */
  private static final int HEADER_BYTES = 64;

  /** How many bits an offset into a chunk needs. */
  final int offsetBits;

  private final int chunkBytes;
  private final Deque<SoftReference<byte[]>> idle = new ArrayDeque<>();

  public Chunks(long bufferBytes) {
    int wanted = Math.clamp(bufferBytes / CHUNKS_PER_BUFFER, MIN_BYTES, MAX_BYTES);
    offsetBits = Integer.SIZE - Integer.numberOfLeadingZeros(wanted - 1);
    chunkBytes = (1 << offsetBits) - HEADER_BYTES;
  }

  /** Returns a chunk with any content or, if that would be too short, an array of this length. */
  synchronized byte[] take(int leastBytes) {
    byte[] chunk = null;
    while (chunk == null && leastBytes <= chunkBytes && !idle.isEmpty()) {
      chunk = idle.pop().get();
    }
    return chunk != null ? chunk : new byte[Math.max(leastBytes, chunkBytes)];
  }

  synchronized void giveBack(byte[] chunk) {
    if (chunk.length == chunkBytes) {
      idle.push(new SoftReference<>(chunk));
    }
  }
}
