package quarry.meta.protocol;

import java.lang.module.ModuleDescriptor.Version;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.Welcome;

/** The release of this program, which it names to each peer in its Hello or Welcome. */
public final class Release {
  public static final String CURRENT = "0.7.0";

  /** The oldest release whose nodes run beside this one, and whose programs may do everything. */
  public static final String OLDEST_SUPPORTED = "0.5.0";

  /** Why a node that fails {@link #isSupported} is refused. */
  public static final String TOO_OLD =
      "it runs a release older than "
          + OLDEST_SUPPORTED
          + ", which does not work with "
          + CURRENT
          + "; see docs/operations/upgrading.md";

  private Release() {}

  public static boolean isSupported(Welcome welcome) {
    return isSupported(welcome.getNewestLevel(), welcome.getRelease());
  }

  public static boolean isSupported(Hello hello) {
    return isSupported(hello.getNewestLevel(), hello.getRelease());
  }

  /** Releases 0.4.0 and 0.5.0 both read up to level 3, so only their names tell them apart. */
  private static boolean isSupported(int newestLevel, String release) {
    if (newestLevel != FormatLevel.THIRD) {
      return newestLevel > FormatLevel.THIRD;
    }
    try {
      return Version.parse(release).compareTo(Version.parse(OLDEST_SUPPORTED)) >= 0;
    } catch (IllegalArgumentException unnamed) {
      return false;
    }
  }
}
