package quarry.meta.protocol;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.Versioning;

/** A bucket's configuration as the JSON API, the commands and exports show it. */
public final class BucketConfigFields {
  private BucketConfigFields() {}

  /** Returns strings, numbers and booleans in order, without the id and whatever is not set. */
  public static Map<String, Object> of(BucketConfig config) {
    Map<String, Object> fields = new LinkedHashMap<>();
    if (!config.getOwner().isEmpty()) {
      fields.put("owner", config.getOwner());
    }
    if (config.hasQuotaBytes()) {
      fields.put("quotaBytes", config.getQuotaBytes());
    }
    if (config.hasQuotaObjects()) {
      fields.put("quotaObjects", config.getQuotaObjects());
    }
    if (config.getCountBlobs()) {
      fields.put("countBlobs", true);
    }
    if (config.getVersioning() != Versioning.UNVERSIONED) {
      fields.put("versioning", nameOf(config.getVersioning()));
    }
    return fields;
  }

  /** Reads the value of {@code versioning}. Empty for any but "enabled" and "suspended". */
  public static Optional<Versioning> parseVersioning(String name) {
    return Stream.of(Versioning.VERSIONING_ENABLED, Versioning.VERSIONING_SUSPENDED)
        .filter(state -> nameOf(state).equals(name))
        .findFirst();
  }

  private static String nameOf(Versioning state) {
    return state == Versioning.VERSIONING_ENABLED ? "enabled" : "suspended";
  }
}
