package quarry.meta.namespace.state;

import com.google.protobuf.ByteString;
import java.util.Map;

/**
 * The version of the latest write that began a migration, or found one under way. It is a setting,
 * so archives and exports carry it. An export thereby proves that it is from after every migration
 * and every tombstone with that version or a lower one, whatever the clocks say.
 */
public final class LastMigration {
  static final String SETTING = "last-migration";

  private LastMigration() {}

  public static Settings with(Settings settings, long version) {
    return settings.with(SETTING, ByteString.copyFromUtf8(Long.toString(version)));
  }

  /** Returns 0 if the settings have none. */
  public static long in(Map<String, ByteString> settings) {
    ByteString version = settings.get(SETTING);
    return version == null ? 0 : Long.parseLong(version.toStringUtf8());
  }
}
