package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The span of the log's time in which release 0.3.0 may have led, and which no {@code reset-time}
 * has confirmed since. That release records no steps of the clocks, so whoever has read a long jump
 * in this span must doubt the time from there on.
 */
public record UnwatchedTime(long fromMs, long toMs) {
  public static final String SETTING = "time-unwatched";

  public static UnwatchedTime decode(@Nullable ByteString value) {
    return NumberLines.parse(value, n -> new UnwatchedTime(n[0], n[1])).stream()
        .findAny()
        .orElse(new UnwatchedTime(0, 0));
  }

  public ByteString encode() {
    return NumberLines.format(List.of(this), span -> new long[] {span.fromMs, span.toMs});
  }

  public boolean isEmpty() {
    return toMs <= fromMs;
  }

  public boolean overlaps(long startMs, long endMs) {
    return !isEmpty() && startMs < toMs && fromMs < endMs;
  }
}
