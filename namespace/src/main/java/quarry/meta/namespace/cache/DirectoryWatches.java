package quarry.meta.namespace.cache;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import quarry.meta.namespace.codec.Effect;

/**
 * Tells since when nothing has changed anywhere under a directory. A directory is a bucket, or a
 * prefix that ends in a slash. Only those that were listed lately are watched, in a direct-mapped
 * table of hashes. Two directories that collide share a watch or evict each other, and either only
 * makes them look more recently changed.
 */
final class DirectoryWatches {
  /** What {@link #unchangedSince} returns for a directory that is not watched. */
  static final long UNKNOWN = Long.MAX_VALUE;

  // A slot is 0, or 16 bits of the directory's hash above an index.
  private static final long INDEX_MASK = (1L << 48) - 1;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Read freely, but written only under this object's monitor. */
  private final AtomicLongArray slots;

  /** The newest index whose changes {@link #apply} has begun to note. */
  private volatile long noting;

  /** Spares the work on voters, which rarely list. */
  private volatile boolean used;

  DirectoryWatches(int slotCount) {
    slots = new AtomicLongArray(Integer.highestOneBit(slotCount));
  }

  /** Identifies the deepest directory that holds every key with this stored prefix. */
  static long directoryOf(byte[] prefix) {
    long hash = 0;
    long directory = 0;
    for (byte next : prefix) {
      hash = extend(hash, next);
      directory = endsDirectory(next) ? hash : directory;
    }
    return directory;
  }

  /** Returns an index after which the directory has not changed, up to the newest published one. */
  long unchangedSince(long directory) {
    long slot = slots.get(position(directory));
    return (slot & ~INDEX_MASK) == tag(directory) ? slot & INDEX_MASK : UNKNOWN;
  }

  synchronized void watch(long directory) {
    if (unchangedSince(directory) == UNKNOWN) {
      // The claim comes first. An apply that misses it has already raised `noting`.
      used = true;
      slots.set(position(directory), tag(directory) | INDEX_MASK);
      slots.set(position(directory), tag(directory) | noting);
    }
  }

  /** Ends every watch, so that changes cost nothing until the next. Never overlaps an apply. */
  synchronized void forget() {
    for (int i = 0; used && i < slots.length(); i++) {
      slots.setRelease(i, 0);
    }
    used = false;
  }

  void apply(List<Effect> effects, long index) {
    if (effects.isEmpty()) {
      return;
    }
    noting = index;
    if (used) {
      effects.forEach(effect -> touchAncestors(effect.key().bytes(), index));
    }
  }

  private void touchAncestors(byte[] key, long index) {
    long hash = 0;
    for (byte next : key) {
      hash = extend(hash, next);
      if (endsDirectory(next) && needsTouch(hash, index)) {
        touch(hash, index);
      }
    }
  }

  private boolean needsTouch(long directory, long index) {
    long since = unchangedSince(directory);
    return since != UNKNOWN && since != index;
  }

  private synchronized void touch(long directory, long index) {
    slots.set(position(directory), tag(directory) | index);
  }

  private int position(long directory) {
    return (int) (directory >>> 20) & (slots.length() - 1);
  }

  /** Never 0, so that an empty slot matches nothing. */
  private static long tag(long directory) {
    return (directory & ~INDEX_MASK) | Long.MIN_VALUE;
  }

  private static long extend(long hash, byte next) {
    return (hash + next + 1) * MULTIPLIER;
  }

  /** A zero byte ends the bucket's name. */
  private static boolean endsDirectory(byte next) {
    return next == '/' || next == 0;
  }
}
