package quarry.meta.simulation.check;

import quarry.meta.namespace.codec.Payload;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.world.Violation;

/** An entry holds no kind of row that the releases of its format level do not know. */
final class EntryLevels {
  private EntryLevels() {}

  /** The nodes that stand in for the releases before level 3 write that level's rows. */
  static void check(long index, Payload payload, int formatLevel) {
    int level = Math.max(formatLevel, FormatLevel.OLDEST_SERVED);
    Violation.unless(
        payload.effects().stream().allMatch(effect -> effect.key().kind().level() <= level),
        OneHistory.NAME,
        () -> "entry " + index + " needs a format level above " + level + ": " + payload);
  }
}
