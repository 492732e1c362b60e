package quarry.meta.listenerstore.buffer;

import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.run.KeyHash;
import quarry.meta.namespace.store.buffer.RowArena;
import quarry.meta.protocol.rows.Words;

/**
 * A Bloom filter of the folders in which a write buffer has keys, so that most lists need not
 * search it, and a note of when each was last written in. One thread adds, and any thread asks
 * about what was published to it.
 */
final class FolderFilter {
  /** A usual key then has some ten bits for each folder that it is the first in. */
  private static final int BUFFER_BYTES_PER_WORD = 256;

  /**
   * Pairs, which share a cache line: bits of the filter, and the {@link RowArena#end} after the
   * last write in any folder that has its bits there.
   */
  private final long[] words;

  private final KeyHash hash = new KeyHash();
  private final byte[] padded = new byte[PageFormat.MAX_KEY_BYTES + Words.SLACK];

  /** Their words lie far apart, so they are set together. */
  private final long[] pending = new long[4 * RowArena.FETCHED_TOGETHER];

  private int count;

  FolderFilter(long bufferBytes) {
    words = new long[2 * ((int) (bufferBytes / BUFFER_BYTES_PER_WORD) + 1)];
  }

  /** Adds the folders of a key that was written, which count only after {@link #publish}. */
  void add(byte[] key, int arenaEnd) {
    System.arraycopy(key, 0, padded, 0, key.length);
    hash.next(0);
    for (int end = 0; (end = Words.indexOf(padded, end, key.length, PageFormat.SLASH) + 1) > 0; ) {
      pending[count++] = hash.folder(padded, 0, end);
      if (count == pending.length) {
        publish(arenaEnd);
      }
    }
  }

  void publish(int arenaEnd) {
    for (int i = 0; i < count; i++) {
      int word = wordOf(pending[i]);
      words[word] |= bitsOf(pending[i]);
      words[word + 1] = arenaEnd;
    }
    count = 0;
  }

  boolean mayHold(long folder) {
    return (bitsOf(folder) & ~words[wordOf(folder)]) == 0;
  }

  /** Whether no key in a folder, at any depth, has been written since an {@link RowArena#end}. */
  boolean isUnchanged(long folder, int arenaEnd) {
    return words[wordOf(folder) + 1] <= arenaEnd;
  }

  private int wordOf(long folder) {
    return (int) (((folder >>> Integer.SIZE) * words.length) >>> Integer.SIZE) & ~1;
  }

  private static long bitsOf(long folder) {
    return 1L << (folder >>> 14) | 1L << (folder >>> 20) | 1L << (folder >>> 26);
  }
}
