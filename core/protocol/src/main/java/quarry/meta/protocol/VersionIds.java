package quarry.meta.protocol;

import java.util.regex.Pattern;
import quarry.meta.protocol.wire.ObjectRecord;

/** A version's id as JSON, S3 and the commands show it. */
public final class VersionIds {
  /** The id of a version that was written while versioning was not enabled. */
  public static final long NULL = 0;

  /** An import cannot push the cluster's versions to where JSON's readers round them. */
  public static final long MAX_RESERVED = (1L << 52) - 1;

  /** The start of a versioned bucket's migration leaves so many ids for imported versions. */
  public static final long IMPORT_ROOM = 1 << 20;

  private static final Pattern FORM = Pattern.compile("[1-9][0-9]{0,17}");

  private VersionIds() {}

  public static String format(long id) {
    return id == NULL ? "null" : Long.toString(id);
  }

  /**
   * Reads what {@link #format} wrote.
   *
   * @throws IllegalArgumentException for any other text
   */
  public static long parse(String text) {
    if (text.equals("null")) {
      return NULL;
    } else if (!FORM.matcher(text).matches()) {
      throw new IllegalArgumentException(Texts.quote(text) + " is not a version id");
    }
    return Long.parseLong(text);
  }

  /** Returns the number by which a whole record is ordered among its key's versions. */
  public static long rank(ObjectRecord version) {
    if (version.getVersionId() != NULL) {
      return version.getVersionId();
    }
    return version.getNullRank() != 0 ? version.getNullRank() : version.getVersion();
  }
}
