package quarry.meta.protocol;

import quarry.meta.protocol.wire.Welcome;

/** The release of this program, which it names to each peer in its Hello or Welcome. */
public final class Release {
  public static final String CURRENT = "0.6.0";

  /** Why a node that fails {@link #isSupported} is refused. */
  public static final String TOO_OLD =
      "it runs a release older than 0.3.0, which does not work with "
          + CURRENT
          + "; see the upgrade steps in CHANGELOG.md";

  private Release() {}

  /**
   * Whether a node runs 0.3.0 or later. That release names none, but was the first to know eras.
   */
  public static boolean isSupported(Welcome welcome) {
    return welcome.getKnowsEras();
  }

  /** Whether a node runs 0.4.0, which has format level 3 but lacks some of that level's fields. */
  public static boolean isFourth(Welcome welcome) {
    return welcome.getRelease().equals("0.4.0");
  }
}
