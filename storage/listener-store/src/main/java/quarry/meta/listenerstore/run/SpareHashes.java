package quarry.meta.listenerstore.run;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The arrays in which one writer after another builds its {@link HashIndex}. They are too large for
 * the young generation, so dropping them would soon start a collection of the whole heap.
 * Thread-safe.
 */
public final class SpareHashes {
  private final Deque<SoftReference<HashIndex>> idle = new ArrayDeque<>();

  synchronized HashIndex take() {
    HashIndex spare = idle.isEmpty() ? null : idle.pop().get();
    return spare != null ? spare : new HashIndex();
  }

  synchronized void giveBack(HashIndex index) {
    index.clear();
    idle.push(new SoftReference<>(index));
  }
}
