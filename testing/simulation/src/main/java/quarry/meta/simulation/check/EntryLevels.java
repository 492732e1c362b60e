package quarry.meta.simulation.check;

import java.util.List;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.world.Violation;

/**
 * Below format level 4, an entry may hold only what release 0.5.0 could have logged, and the
 * setting {@code last-migration}, which it stores unread. The lists are frozen here, so that a new
 * row or setting fails the check whatever level the product gives it. The nodes that stand in for
 * the releases before level 3 write that level's rows.
 */
final class EntryLevels {
  private static final String OLD_ROW_PREFIXES = "Ibcdefghijorstuvwxyz";
  private static final List<String> OLD_SETTING_PREFIXES =
      List.of(
          "answer-clock",
          "credentials/",
          "key-ranges",
          "last-migration",
          "removed-buckets/",
          "storage-class",
          "time-doubts",
          "time-reset/",
          "time-restarts",
          "time-restored",
          "time-unwatched");

  private EntryLevels() {}

  static void check(long index, Payload payload, int formatLevel) {
    Violation.unless(
        formatLevel >= FormatLevel.FOURTH || isOld(payload),
        OneHistory.NAME,
        () -> "entry " + index + " needs format level 4, which has not begun: " + payload);
  }

  private static boolean isOld(Payload payload) {
    return payload.effects().stream()
            .allMatch(effect -> OLD_ROW_PREFIXES.indexOf(effect.key().bytes()[0]) >= 0)
        && payload.extension().settings().stream()
            .allMatch(each -> OLD_SETTING_PREFIXES.stream().anyMatch(each.name()::startsWith));
  }
}
