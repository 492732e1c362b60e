package quarry.meta.protocol;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Picks every address once, in a random order, before it repeats any. The list may change. */
public final class Rotation {
  private final RandomGenerator random;
  private final Set<String> picked = new HashSet<>();

  public Rotation(RandomGenerator random) {
    this.random = random;
  }

  /** Takes at least one address. */
  public String next(List<String> addresses) {
    List<String> left = addresses.stream().filter(each -> !picked.contains(each)).toList();
    if (left.isEmpty()) {
      picked.clear();
      left = addresses;
    }
    String next = left.get(random.nextInt(left.size()));
    picked.add(next);
    return next;
  }
}
