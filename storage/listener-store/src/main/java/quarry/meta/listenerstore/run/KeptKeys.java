package quarry.meta.listenerstore.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The keys whose pages a store keeps in its pool, in place of all other rows. Immutable. */
public final class KeptKeys {
  /** No page of rows is preferred to another. */
  public static final KeptKeys NONE = new KeptKeys(List.of());

  public static final KeptKeys ALL = new KeptKeys(List.of(new byte[0]));

  private final SortedKeys bounds;

  /** Takes ascending keys, at which the kept keys in turn start and end. */
  public KeptKeys(List<byte[]> bounds) {
    this.bounds = new SortedKeys(bounds);
  }

  /** Whether to keep the hash index of a run of the base, which is a tenth of the whole run. */
  public static boolean isWorthItsHashes(int keptPages, int rowPages) {
    return 2 * keptPages > rowPages;
  }

  public boolean isEmpty() {
    return bounds.size() == 0;
  }

  private boolean contains(byte[] key) {
    return bounds.countUpTo(key) % 2 == 1;
  }

  /** Returns the lowest kept key at or above a key, if there is one. */
  byte @Nullable [] firstFrom(byte[] key) {
    int passed = bounds.countUpTo(key);
    if (passed % 2 == 1) {
      return key;
    }
    return passed == bounds.size() ? null : bounds.get(passed);
  }

  /** Returns the bounds of the keys of a run that it keeps and {@code earlier} did not. */
  public List<byte[]> gainedIn(Run run, KeptKeys earlier) {
    NavigableSet<byte[]> turns = new TreeSet<>(Arrays::compareUnsigned);
    turns.add(run.firstKey());
    turns.addAll(bounds.between(run.firstKey(), run.end()));
    turns.addAll(earlier.bounds.between(run.firstKey(), run.end()));
    List<byte[]> gained = new ArrayList<>();
    for (byte[] key : turns) {
      if ((contains(key) && !earlier.contains(key)) != (gained.size() % 2 == 1)) {
        gained.add(key);
      }
    }
    if (gained.size() % 2 == 1) {
      gained.add(run.end());
    }
    return gained;
  }
}
