package quarry.meta.client;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A position in one cluster's log: of a session, a snapshot or a change stream. Another cluster,
 * such as one restored from a backup, refuses it with WRONG_CLUSTER.
 *
 * @param clusterId empty only at index 0, where any cluster will do
 */
public record Cursor(String clusterId, long index) {
  private static final Pattern TOKEN = Pattern.compile("v1:(.*):([0-9]{1,18})");

  public Cursor {
    if (index < 0 || (index > 0 && clusterId.isEmpty())) {
      throw new IllegalArgumentException("A cursor needs a cluster id and an index of 0 or more");
    }
  }

  /** Reads what {@link #token} wrote. */
  public static Cursor parse(String token) {
    Matcher parts = TOKEN.matcher(token);
    if (!parts.matches()) {
      throw new IllegalArgumentException("Not a cursor (v1:CLUSTER:INDEX): " + token);
    }
    return new Cursor(parts.group(1), Long.parseLong(parts.group(2)));
  }

  /** The cursor as text, to be stored or handed to another process. */
  public String token() {
    return "v1:" + clusterId + ":" + index;
  }
}
