package quarry.meta.simulation.check;

import java.util.List;
import java.util.Set;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.TimeReset;
import quarry.meta.simulation.world.Violation;

/**
 * Below format level 3, an entry may hold only what release 0.3.0 could have logged, and the
 * records of clock steps, which it stores unread.
 */
final class EntryLevels {
  private static final Set<RowKind> OLD_ROWS = Set.of(RowKind.BUCKET, RowKind.OBJECT);
  private static final List<String> OLD_SETTING_PREFIXES =
      List.of(
          "credentials/",
          "storage-class",
          TimeReset.PREFIX,
          "time-doubts",
          "time-restarts",
          "time-restored",
          "time-unwatched");

  private EntryLevels() {}

  static void check(long index, Payload payload, int formatLevel) {
    Violation.unless(
        formatLevel >= FormatLevel.THIRD || isOld(payload),
        OneHistory.NAME,
        () -> "entry " + index + " needs format level 3, which has not begun: " + payload);
  }

  private static boolean isOld(Payload payload) {
    return payload.extension().answers().isEmpty()
        && payload.effects().stream().allMatch(effect -> OLD_ROWS.contains(effect.key().kind()))
        && payload.extension().settings().stream()
            .allMatch(each -> OLD_SETTING_PREFIXES.stream().anyMatch(each.name()::startsWith));
  }
}
