package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.SteeredCursor;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.protocol.BucketPatterns;

/** Walks only the rows of the buckets that some patterns allow, and jumps over the rest. */
final class LimitedCursor extends SteeredCursor {
  private record Range(byte[] from, byte[] to) {}

  /** By their starts. They may overlap. */
  private final List<Range> ranges;

  /** No range before this one has a row left. */
  private int range;

  /** Takes a cursor over one kind of row that buckets own. */
  static StoreCursor of(StoreCursor rows, byte kind, List<String> patterns) {
    return patterns.isEmpty() ? rows : new LimitedCursor(rows, kind, patterns);
  }

  private LimitedCursor(StoreCursor rows, byte kind, List<String> patterns) {
    super(rows);
    this.ranges =
        patterns.stream()
            .map(pattern -> rangeOf(kind, pattern))
            .sorted(Comparator.comparing(Range::from, Arrays::compareUnsigned))
            .toList();
  }

  private static Range rangeOf(byte kind, String pattern) {
    byte[] stem = Keys.of(kind, ByteString.copyFromUtf8(BucketPatterns.stem(pattern)));
    // A bucket's own key, and its objects' keys, sort below its name followed by any character.
    byte[] last = BucketPatterns.isPrefix(pattern) ? stem : Keys.after(stem);
    return new Range(stem, Keys.afterPrefix(last, last.length));
  }

  @Override
  public boolean next() {
    return rows.next() && settle();
  }

  @Override
  public boolean seek(byte[] target) {
    return rows.seek(target) && settle();
  }

  private boolean settle() {
    while (range < ranges.size()) {
      Range next = ranges.get(range);
      if (!isBelow(next.to())) {
        range++;
      } else if (!isBelow(next.from())) {
        return true;
      } else if (!rows.seek(next.from())) {
        return false;
      }
    }
    return false;
  }

  private boolean isBelow(byte[] key) {
    return Arrays.compareUnsigned(rows.keyBuffer(), 0, rows.keyLength(), key, 0, key.length) < 0;
  }
}
