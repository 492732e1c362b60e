package quarry.meta.listenerstore.buffer;

/**
 * The leaves of a {@link KeyOrder} in which readers' searches have ended, by the hashes of their
 * targets. A hint names a leaf, but perhaps the wrong one. Readers share it under the order's read
 * lock, and a race between them only loses a hint.
 */
final class LeafHints {
  static final int NONE = -1;

  /** About one for each eighth key. */
  private static final int BUFFER_BYTES_PER_HINT = 1024;

  /** Each is a leaf, above a byte of the hash that is never 0. */
  private final int[] hints;

  LeafHints(long bufferBytes) {
    hints = new int[(int) (bufferBytes / BUFFER_BYTES_PER_HINT) + 1];
  }

  int leafOf(long hash) {
    int hint = hints[slotOf(hash)];
    int differs = -((hint ^ tagOf(hash)) & 0xFF) >> 31;
    return (hint >>> Byte.SIZE) | differs;
  }

  void note(long hash, int leaf) {
    hints[slotOf(hash)] = leaf << Byte.SIZE | tagOf(hash);
  }

  private int slotOf(long hash) {
    return (int) (((hash >>> Integer.SIZE) * hints.length) >>> Integer.SIZE);
  }

  private static int tagOf(long hash) {
    return ((int) (hash >>> 24) & 0xFF) | 1;
  }
}
