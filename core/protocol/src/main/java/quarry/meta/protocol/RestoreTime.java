package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The time of a restored or loaded cluster's first entry, before which it took no write. It is a
 * setting, so that it outlasts that entry. Backups carry it, and each restore adds its own.
 */
public final class RestoreTime {
  public static final String SETTING = "time-restored";

  private RestoreTime() {}

  /** In the order of the restores. */
  public static List<Long> decode(@Nullable ByteString value) {
    return NumberLines.parse(value, numbers -> numbers[0]);
  }

  public static ByteString append(@Nullable ByteString value, long timeMs) {
    List<Long> times = Stream.concat(decode(value).stream(), Stream.of(timeMs)).toList();
    return NumberLines.format(times, each -> new long[] {each});
  }
}
