package quarry.meta.protocol;

import static quarry.meta.protocol.FieldRules.known;
import static quarry.meta.protocol.FieldRules.require;

import com.google.protobuf.ByteString;
import java.util.Map;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Versioning;

/** The rules for creating and updating buckets. */
final class BucketRules {
  private BucketRules() {}

  static void create(CreateBucket create) throws InvalidRequest {
    FieldRules.time("The bucket's creation time", known(create).getCreatedMs());
    require(create.getInitial().getIfId() == 0, "A new bucket has no id to test");
    values(create.getInitial());
  }

  static void update(UpdateBucket update) throws InvalidRequest {
    values(update);
    require(
        !update.toBuilder().clearIfId().build().equals(UpdateBucket.getDefaultInstance()),
        "The update names no setting to change");
  }

  /**
   * Whether a bucket's tenant must not make the update. It must not lift its own quota or pass on
   * its bill, and cannot know whether its bucket is fully recorded. Clearing that mark is always
   * safe.
   */
  static boolean isForOperators(UpdateBucket update) {
    return update.getComplete()
        || update.getProved()
        || update.hasOwner()
        || update.getReserveVersionIds() != 0
        || update.hasQuotaBytes()
        || update.hasQuotaObjects();
  }

  private static void values(UpdateBucket update) throws InvalidRequest {
    FieldRules.label("owner", known(update).getOwner(), Limits.OWNER_BYTES);
    require(
        update.getQuotaBytes() >= Limits.NO_QUOTA && update.getQuotaObjects() >= Limits.NO_QUOTA,
        "A quota must be from 0 to 2^63 - 1, or -1 for none");
    require(update.getIfId() >= 0, "ifId must be from 0 to 2^63 - 1");
    require(update.getVersioning() != Versioning.UNRECOGNIZED, "versioning is of no known kind");
    require(
        update.getReserveVersionIds() >= 0
            && update.getReserveVersionIds() <= VersionIds.MAX_RESERVED,
        "Version ids can be reserved only below 2^52");
    require(
        update.getSettingsCount() <= 2 * Limits.BUCKET_SETTINGS,
        "A bucket may have " + Limits.BUCKET_SETTINGS + " settings");
    int bytes = 0;
    for (Map.Entry<String, ByteString> setting : update.getSettingsMap().entrySet()) {
      require(!setting.getKey().isEmpty(), "A setting's name is empty");
      int nameBytes = FieldRules.label("A setting's name", setting.getKey(), Limits.ID_BYTES);
      bytes += setting.getValue().isEmpty() ? 0 : nameBytes + setting.getValue().size();
    }
    FieldRules.length("settings", bytes, Limits.BUCKET_SETTINGS_BYTES);
  }
}
