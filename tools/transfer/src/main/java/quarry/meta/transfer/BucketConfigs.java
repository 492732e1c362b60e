package quarry.meta.transfer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quarry.meta.client.BucketUpdate;
import quarry.meta.protocol.BucketConfigFields;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Versioning;

/**
 * A bucket's owner, quotas and settings, as the field {@code bucketConfig} of an export's line has
 * them. Its id is not among them, since an import makes another bucket.
 */
final class BucketConfigs {
  private static final String RULE =
      "bucketConfig must be a JSON object with any of owner, quotaBytes, quotaObjects, settings,"
          + " countBlobs, objectModel and versioning";

  private BucketConfigs() {}

  /** What would give a new bucket the same. */
  static UpdateBucket of(BucketRecord bucket) {
    BucketConfig config = bucket.getConfig();
    UpdateBucket.Builder update = UpdateBucket.newBuilder().putAllSettings(bucket.getSettingsMap());
    if (!config.getOwner().isEmpty()) {
      update.setOwner(config.getOwner());
    }
    if (config.hasQuotaBytes()) {
      update.setQuotaBytes(config.getQuotaBytes());
    }
    if (config.hasQuotaObjects()) {
      update.setQuotaObjects(config.getQuotaObjects());
    }
    if (config.getCountBlobs()) {
      update.setCountBlobs(true);
    }
    return update
        .setVersioning(config.getVersioning())
        .setObjectModel(bucket.getObjectModel())
        .build();
  }

  static boolean isEmpty(UpdateBucket config) {
    return config.equals(UpdateBucket.getDefaultInstance());
  }

  static UpdateBucket withoutQuotas(UpdateBucket config) {
    return config.toBuilder().clearQuotaBytes().clearQuotaObjects().build();
  }

  static UpdateBucket withoutSharing(UpdateBucket config) {
    return config.toBuilder().clearCountBlobs().clearVersioning().clearObjectModel().build();
  }

  static UpdateBucket withoutMark(UpdateBucket config) {
    return config.toBuilder().clearObjectModel().build();
  }

  /** Whether the bucket's records may share blobs. */
  static boolean shares(UpdateBucket config) {
    return config.getCountBlobs() || config.getObjectModel() || isVersioned(config);
  }

  static boolean isVersioned(UpdateBucket config) {
    return config.getVersioning() != Versioning.UNVERSIONED;
  }

  static BucketUpdate toUpdate(UpdateBucket config) {
    BucketUpdate update = BucketUpdate.of();
    update = config.hasOwner() ? update.owner(config.getOwner()) : update;
    update = config.hasQuotaBytes() ? update.quotaBytes(config.getQuotaBytes()) : update;
    update = config.hasQuotaObjects() ? update.quotaObjects(config.getQuotaObjects()) : update;
    update = config.hasCountBlobs() ? update.countBlobs(config.getCountBlobs()) : update;
    update = config.getObjectModel() ? update.usesObjectModel() : update;
    update =
        switch (config.getVersioning()) {
          case VERSIONING_ENABLED -> update.enableVersioning();
          case VERSIONING_SUSPENDED -> update.suspendVersioning();
          case UNVERSIONED, UNRECOGNIZED -> update;
        };
    for (Map.Entry<String, ByteString> setting : config.getSettingsMap().entrySet()) {
      update = update.setting(setting.getKey(), setting.getValue());
    }
    return update;
  }

  static ObjectNode toJson(BucketRecord bucket) {
    ObjectNode json = JsonRows.JSON.createObjectNode();
    BucketConfigFields.of(bucket.getConfig()).forEach(json::putPOJO);
    if (bucket.getObjectModel()) {
      json.put("objectModel", true);
    }
    new TreeMap<>(bucket.getSettingsMap())
        .forEach(
            (name, value) -> json.withObjectProperty("settings").put(name, value.toByteArray()));
    return json;
  }

  static UpdateBucket parse(String text) throws BadRow {
    UpdateBucket.Builder config = UpdateBucket.newBuilder();
    try {
      for (Map.Entry<String, JsonNode> field : fields(JsonRows.JSON.readTree(text))) {
        JsonNode value = field.getValue();
        switch (field.getKey()) {
          case "owner" -> config.setOwner(text(value));
          case "quotaBytes" -> config.setQuotaBytes(quota(value));
          case "quotaObjects" -> config.setQuotaObjects(quota(value));
          case "countBlobs" -> config.setCountBlobs(flag(value));
          case "objectModel" -> config.setObjectModel(flag(value));
          case "versioning" ->
              config.setVersioning(
                  BucketConfigFields.parseVersioning(value.asText())
                      .orElseThrow(() -> new BadRow("versioning must be enabled or suspended")));
          case "settings" -> {
            for (Map.Entry<String, JsonNode> setting : fields(value)) {
              byte[] bytes = Base64.getDecoder().decode(text(setting.getValue()));
              config.putSettings(setting.getKey(), ByteString.copyFrom(bytes));
            }
          }
          default -> throw new BadRow(RULE);
        }
      }
    } catch (JsonProcessingException e) {
      throw new BadRow(RULE);
    } catch (IllegalArgumentException e) {
      throw new BadRow("a bucket's settings must be in Base64");
    }
    return config.build();
  }

  private static Set<Map.Entry<String, JsonNode>> fields(JsonNode object) throws BadRow {
    if (!object.isObject()) {
      throw new BadRow(RULE);
    }
    return object.properties();
  }

  private static String text(JsonNode value) throws BadRow {
    if (!value.isTextual() || !TextFile.isWellFormed(value.textValue())) {
      throw new BadRow("a bucket's owner and settings must be strings");
    }
    return value.textValue();
  }

  private static boolean flag(JsonNode value) throws BadRow {
    if (!value.isBoolean()) {
      throw new BadRow("countBlobs and objectModel must be true or false");
    }
    return value.booleanValue();
  }

  private static long quota(JsonNode value) throws BadRow {
    if (!value.isIntegralNumber() || !value.canConvertToLong() || value.longValue() < 0) {
      throw new BadRow("a quota must be a whole number that is not negative");
    }
    return value.longValue();
  }
}
