package quarry.meta.listenerstore.merge;

import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.namespace.codec.Keys;

/**
 * A range of keys in some neighbouring levels. A flush or merge replaces and adds runs only within
 * its claim, and no two claims meet. So each finds its part of the store as it left it, and they
 * may end in any order.
 */
public final class Claim {
  private final int top;
  private final int bottom;
  private final byte[] from;
  private final byte @Nullable [] to;

  Claim(int top, int bottom, byte[] from, byte @Nullable [] to) {
    this.top = top;
    this.bottom = bottom;
    this.from = from;
    this.to = to;
  }

  public static Claim ofLevel(int level) {
    return new Claim(level, level, new byte[0], null);
  }

  public boolean meets(Claim other) {
    return top <= other.bottom
        && other.top <= bottom
        && endsAbove(other.from)
        && other.endsAbove(from);
  }

  public boolean covers(Run run) {
    return !Keys.isBelow(run.firstKey(), from) && (to == null || !Keys.isBelow(to, run.end()));
  }

  private boolean endsAbove(byte[] key) {
    return to == null || Keys.isBelow(key, to);
  }
}
