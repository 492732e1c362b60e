package quarry.meta.listenerstore.page;

/**
 * Decides where groups end, by the keys' lengths and by what each shares with the one before. A row
 * joins a group unless a new group would take fewer bytes. So a folder of similar files becomes one
 * group, whatever parts its names, and scattered keys share a group too.
 */
final class Grouping {
  /** About what a group takes beside its prefix. */
  static final int GROUP_BYTES = 64;

  private static final int LOOKAHEAD_ROWS = 16;

  /** Counters and random names share this many more bytes by chance. */
  private static final int CHANCE_BYTES = 3;

  /** For each row, the bytes that its key shares with the one before. */
  final int[] shared;

  /** Whether each row must start a group. */
  final boolean[] isFirst;

  private final TextColumn keys;

  Grouping(TextColumn keys) {
    this.keys = keys;
    this.shared = new int[keys.starts.length];
    this.isFirst = new boolean[keys.starts.length];
  }

  /** Returns the end of the group that starts at one of so many rows. */
  int endOf(int first, int count) {
    int limit = Math.min(count, first + PageFormat.MAX_GROUP_ROWS);
    int length = keys.length(first);
    int prefix = length;
    int saved = length;
    boolean isEven = true;
    int row = first + 1;
    for (; row < limit && !isFirst[row]; row++) {
      prefix = Math.min(prefix, shared[row]);
      isEven &= keys.length(row) == length;
      int less = saved(prefix, length, isEven);
      int lost = (row - first - 1) * (saved - less) + lostAhead(row, count, less);
      if (lost > GROUP_BYTES + prefix / 2) {
        break;
      }
      saved = less;
    }
    return row;
  }

  /** Returns how many bytes the keys of some rows have in common. */
  int prefixOf(int first, int end) {
    int prefix = keys.length(first);
    for (int row = first + 1; row < end; row++) {
      prefix = Math.min(prefix, shared[row]);
    }
    return prefix;
  }

  /** Returns what a group that starts at a row would save beyond so many bytes for each key. */
  private int lostAhead(int first, int count, int saved) {
    int limit = Math.min(count, first + LOOKAHEAD_ROWS);
    int length = keys.length(first);
    int prefix = length;
    boolean isEven = true;
    int lost = 0;
    for (int row = first + 1; row < limit && !isFirst[row]; row++) {
      prefix = Math.min(prefix, shared[row]);
      isEven &= keys.length(row) == length;
      int more = saved(prefix, length, isEven) - saved;
      if (more <= CHANCE_BYTES) {
        break;
      }
      lost = Math.max(lost, (row - first) * more);
    }
    return lost;
  }

  /** Keys of one length tend to follow one pattern, which saves about half of the rest. */
  private static int saved(int prefix, int length, boolean isEven) {
    return isEven ? (prefix + length) >> 1 : prefix;
  }
}
