package quarry.meta.bench.load;

import java.util.Arrays;
import java.util.SplittableRandom;

/** The ids of the task files that exist and have no write in flight. Thread-safe. */
final class IdleTasks {
  private int[] ids = new int[1024];
  private int count;

  synchronized void add(int id) {
    if (count == ids.length) {
      ids = Arrays.copyOf(ids, 2 * count);
    }
    ids[count++] = id;
  }

  synchronized boolean isEmpty() {
    return count == 0;
  }

  synchronized int takeAny(SplittableRandom random) {
    int position = random.nextInt(count);
    int id = ids[position];
    ids[position] = ids[--count];
    return id;
  }
}
