package quarry.meta.namespace.state;

import com.google.protobuf.ByteString;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a log's latest leaders skipped as they took over. They tell two copies of one
 * history apart if its voters went back to old disks between them, since every lost version then
 * lies in a gap.
 *
 * @param text for each leader, oldest first: the last version before it and the last that it
 *     skipped, as in {@code (7-2055)}. Empty if no leader has recorded any
 */
public record SkippedVersions(String text) {
  /** Nodes of release 0.4.0 pass settings with this prefix on to exports and archives. */
  public static final String SETTING = RemovedBuckets.PREFIX + "skipped-versions";

  public static final SkippedVersions UNKNOWN = new SkippedVersions("");

  /** Room for over a hundred leaders. */
  private static final int MAX_CHARS = 4000;

  private static final Pattern FORM = Pattern.compile("(?:\\(\\d{1,18}-\\d{1,18}\\))*+");

  /** What a copy's gaps show of a copy from a lower index. */
  public enum Descent {
    /** Also if either has no gaps. */
    SAME_LOG,
    OTHER_BRANCH,
    FORGOTTEN
  }

  public static SkippedVersions of(@Nullable ByteString setting) {
    return setting == null ? UNKNOWN : new SkippedVersions(setting.toStringUtf8());
  }

  public boolean isWellFormed() {
    return FORM.matcher(text).matches();
  }

  public SkippedVersions plus(long lastUsed, long lastSkipped) {
    String all = text + "(" + lastUsed + "-" + lastSkipped + ")";
    return new SkippedVersions(all.substring(all.indexOf('(', all.length() - MAX_CHARS)));
  }

  /** Whether this log has had every record of a copy with those gaps and that newest version. */
  public Descent descentFrom(SkippedVersions earlier, long newestVersion) {
    if (text.isEmpty() || earlier.text.isEmpty()) {
      return Descent.SAME_LOG;
    }
    String leader = earlier.text.substring(earlier.text.lastIndexOf('('));
    int at = text.lastIndexOf(leader);
    if (at < 0) {
      return lastUsed(leader, 0) < lastUsed(text, 0) ? Descent.FORGOTTEN : Descent.OTHER_BRANCH;
    }
    int next = at + leader.length();
    return next == text.length() || newestVersion <= lastUsed(text, next)
        ? Descent.SAME_LOG
        : Descent.OTHER_BRANCH;
  }

  private static long lastUsed(String gaps, int at) {
    return Long.parseLong(gaps, at + 1, gaps.indexOf('-', at), 10);
  }
}
