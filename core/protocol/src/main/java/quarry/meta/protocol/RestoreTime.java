package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The time of a restored or loaded cluster's first entry, before which it took no write. It is a
 * setting, so that it outlasts that entry.
 */
public final class RestoreTime {
  public static final String SETTING = "time-restored";

  private RestoreTime() {}

  /** Returns 0 if the setting is absent. */
  public static long decode(@Nullable ByteString value) {
    return value == null ? 0 : Long.parseLong(value.toStringUtf8());
  }

  public static ByteString encode(long timeMs) {
    return ByteString.copyFromUtf8(Long.toString(timeMs));
  }
}
