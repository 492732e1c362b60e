package quarry.meta.protocol;

import java.util.LinkedHashMap;
import java.util.Map;
import quarry.meta.protocol.wire.BucketConfig;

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
    return fields;
  }
}
