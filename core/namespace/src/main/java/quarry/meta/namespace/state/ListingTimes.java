package quarry.meta.namespace.state;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.ListingMark;

/**
 * Carries each bucket's {@link ListingMark} through a restore, in settings. Buckets share 256 of
 * them, so a bucket may get another's later time. That only leaves more rows unsettled.
 */
public final class ListingTimes {
  private static final String LISTED = RemovedBuckets.PREFIX + "listed/";
  private static final String RESTORED = RemovedBuckets.PREFIX + "listed-before-restore/";

  private ListingTimes() {}

  public static Settings with(Settings settings, ByteString bucket, long timeMs) {
    String name = RemovedBuckets.blockName(LISTED, bucket);
    return timeOf(settings.get(name)) < timeMs
        ? settings.with(name, ByteString.copyFromUtf8(Long.toString(timeMs)))
        : settings;
  }

  /** Returns how late the bucket's mark may have been when it was backed up, or 0. */
  public static long beforeRestoreMs(Settings settings, ByteString bucket) {
    return timeOf(settings.get(RemovedBuckets.blockName(RESTORED, bucket)));
  }

  public static boolean isOne(String setting) {
    return setting.startsWith(LISTED) || setting.startsWith(RESTORED);
  }

  /** Adds a backup's setting that {@link #isOne} to those of the restored cluster. */
  public static void restore(String name, ByteString value, Map<String, ByteString> settings) {
    settings.merge(name.replace(LISTED, RESTORED), value, (a, b) -> timeOf(a) < timeOf(b) ? b : a);
  }

  private static long timeOf(@Nullable ByteString value) {
    return value == null ? 0 : Long.parseLong(value.toStringUtf8());
  }
}
