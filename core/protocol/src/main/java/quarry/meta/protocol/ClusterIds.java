package quarry.meta.protocol;

import java.util.UUID;

/**
 * Makes the ids of clusters with credentials. Since 0.6.0 such an id is a UUID of version 8, which
 * every certificate then carries. So a node knows that no earlier release wrote its cluster's
 * files.
 */
public final class ClusterIds {
  private static final int VERSION_AT = 14;

  private ClusterIds() {}

  public static String next() {
    return new StringBuilder(UUID.randomUUID().toString())
        .replace(VERSION_AT, VERSION_AT + 1, "8")
        .toString();
  }

  /** Whether every root secret and list of revocations of this cluster is tied to its id. */
  public static boolean namesItsFiles(String id) {
    return id.matches(
        "\\p{XDigit}{8}-\\p{XDigit}{4}-8\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");
  }
}
