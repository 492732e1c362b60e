package quarry.meta.namespace.write;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.PayloadExtension;
import quarry.meta.namespace.state.Settings;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * The storage classes that puts may name: S3's, those that an admin added, and those that a survey
 * found stored. They are kept in the cluster's settings.
 */
public final class KnownClasses {
  private static final String PREFIX = "storage-class/";

  /** The stored key at which the survey goes on; empty once it has ended. */
  private static final String SURVEY = "storage-class-survey";

  private KnownClasses() {}

  /** Returns those that are not S3's, in order. */
  public static Set<String> added(Settings settings) {
    return settings.under(PREFIX).keySet();
  }

  public static SettingsEdit add(String name) {
    return settings -> {
      Settings next = with(settings, Set.of(name), Limits.STORAGE_CLASSES);
      if (!has(next, name)) {
        throw new SettingsEdit.Refusal(
            "the cluster already has " + Limits.STORAGE_CLASSES + " storage classes of its own");
      }
      return next;
    };
  }

  /** Objects keep the class, and can be renamed. */
  public static SettingsEdit remove(String name) {
    return settings -> {
      if (StorageClasses.OF_S3.contains(name)) {
        throw new SettingsEdit.Refusal(Texts.quote(name) + " is one of S3's classes, which stay");
      }
      return settings.without(PREFIX + name);
    };
  }

  /** Refuses a class that a put may not name. */
  public static void require(Settings settings, String name) throws WriteRefusal {
    if (!has(settings, name) && hasSurveyEnded(settings)) {
      throw new WriteRefusal(
          ErrorCode.INVALID_ARGUMENT,
          Cause.UNKNOWN_STORAGE_CLASS,
          "the cluster knows no storage class "
              + Texts.quote(name)
              + "; an admin can add it with 'storage-class add'");
    }
  }

  /** Returns the settings once a survey has found these classes. An ended survey stays as it is. */
  public static Settings afterSurvey(Settings settings, Set<String> found) {
    return hasSurveyEnded(settings)
        ? settings
        : withSurveyAt(withStored(settings, found), ByteString.EMPTY);
  }

  static boolean has(Settings settings, String name) {
    return StorageClasses.OF_S3.contains(name) || settings.get(PREFIX + name) != null;
  }

  /** Adds as many stored classes as leaves room for an admin to add any that matter. */
  public static Settings withStored(Settings settings, Set<String> names) {
    return with(settings, names, Limits.SURVEYED_CLASSES);
  }

  private static Settings with(Settings settings, Set<String> names, int most) {
    List<PayloadExtension.Setting> changes =
        names.stream()
            .filter(name -> !has(settings, name))
            .limit(Math.max(0, most - added(settings).size()))
            .map(name -> new PayloadExtension.Setting(PREFIX + name, ByteString.EMPTY))
            .toList();
    return changes.isEmpty() ? settings : settings.apply(changes);
  }

  /** Until it has, a class may be stored without being known, so none is refused. */
  public static boolean hasSurveyEnded(Settings settings) {
    return ByteString.EMPTY.equals(settings.get(SURVEY));
  }

  public static ByteString surveyedBelow(Settings settings) {
    return requireNonNullElse(settings.get(SURVEY), ByteString.copyFrom(Keys.first(Keys.OBJECT)));
  }

  /** Records progress; with an empty key, the end. An ended survey stays so. */
  public static Settings withSurveyAt(Settings settings, ByteString next) {
    return hasSurveyEnded(settings) ? settings : settings.with(SURVEY, next);
  }
}
