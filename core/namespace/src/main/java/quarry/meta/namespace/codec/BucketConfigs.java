package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.OpaqueSettings;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Versioning;

/**
 * Lays out the rows that updates of a bucket write. Their values are the protocol's own messages,
 * and an absent row reads as the empty message.
 */
public final class BucketConfigs {
  /** Shows a change of the configuration as {@code BUCKET_UPDATED}. */
  static final class Codec implements RowCodec.Streamed {
    @Override
    public boolean needsObjectModel() {
      return true;
    }

    @Override
    public Change.Kind kindOf(Effect effect) {
      return Change.Kind.BUCKET_UPDATED;
    }

    @Override
    public void writeChange(Effect effect, boolean fullEntries, ByteWriter out) {
      byte[] key = effect.key().bytes();
      out.bytesField(Change.BUCKET_FIELD_NUMBER, key, 1, key.length - 1);
      write(Change.CONFIG_BEFORE_FIELD_NUMBER, effect.before(), out);
      write(Change.CONFIG_AFTER_FIELD_NUMBER, effect.after(), out);
    }

    private static void write(int field, byte @Nullable [] value, ByteWriter out) {
      if (value != null) {
        out.bytesField(field, value, 0, value.length);
      }
    }
  }

  private BucketConfigs() {}

  public static RowKey key(ByteString bucket) {
    return new RowKey(RowKind.BUCKET_CONFIG.key(bucket));
  }

  public static RowKey settingsKey(ByteString bucket) {
    return new RowKey(RowKind.BUCKET_SETTINGS.key(bucket));
  }

  public static BucketConfig decode(byte @Nullable [] value) {
    return parse(value, BucketConfig.parser());
  }

  /** Applies an update's owner and quotas. */
  public static BucketConfig updated(BucketConfig.Builder config, UpdateBucket update) {
    if (update.hasCountBlobs()) {
      config.setCountBlobs(update.getCountBlobs());
    }
    if (update.getVersioning() != Versioning.UNVERSIONED) {
      config.setVersioning(update.getVersioning());
    }
    if (update.hasOwner()) {
      config.setOwner(update.getOwner());
    }
    if (update.getQuotaBytes() == Limits.NO_QUOTA) {
      config.clearQuotaBytes();
    } else if (update.hasQuotaBytes()) {
      config.setQuotaBytes(update.getQuotaBytes());
    }
    if (update.getQuotaObjects() == Limits.NO_QUOTA) {
      config.clearQuotaObjects();
    } else if (update.hasQuotaObjects()) {
      config.setQuotaObjects(update.getQuotaObjects());
    }
    return config.build();
  }

  public static Map<String, ByteString> decodeSettings(byte @Nullable [] value) {
    return parse(value, OpaqueSettings.parser()).getSettingsMap();
  }

  public static byte[] encodeSettings(Map<String, ByteString> settings) {
    return OpaqueSettings.newBuilder().putAllSettings(settings).build().toByteArray();
  }

  private static <T> T parse(byte @Nullable [] value, Parser<T> parser) {
    try {
      return parser.parseFrom(value == null ? new byte[0] : value);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a bucket's configuration is unreadable: " + e.getMessage());
    }
  }
}
