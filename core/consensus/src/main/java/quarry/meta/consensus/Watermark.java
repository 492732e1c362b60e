package quarry.meta.consensus;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quarry.meta.consensus.wire.History;
import quarry.meta.consensus.wire.LostEntry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;

/**
 * A committed entry that a verified voter had on its disk. It is kept outside the data folder. No
 * log ever gives up such an entry, so one that lacks it is an old copy or a folder that was left.
 * An old watermark, or none, only notices less.
 *
 * @param history the history's id, or 0 while it had none
 */
public record Watermark(long history, long index, long hash) {
  private static final Pattern NAME =
      Pattern.compile("(\\p{XDigit}{16})-(\\d{1,18})-(\\p{XDigit}{16})");

  /** Takes the newest membership at the position. */
  public static Watermark at(Position position, Membership membership) {
    return new Watermark(membership.getHistory().getId(), position.getIndex(), position.getHash());
  }

  public static Watermark of(LostEntry entry) {
    return new Watermark(entry.getHistory(), entry.getIndex(), entry.getHash());
  }

  /** Reads a {@link #name}. */
  public static Watermark parse(String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'" + name + "' is not HISTORY-INDEX-HASH. Copy the name that 'status' prints");
    }
    return new Watermark(
        Long.parseUnsignedLong(parts.group(1), 16),
        Long.parseLong(parts.group(2)),
        Long.parseUnsignedLong(parts.group(3), 16));
  }

  /** What an operator calls it. */
  public String name() {
    return String.format(Locale.ROOT, "%016x-%d-%016x", history, index, hash);
  }

  public LostEntry toWire() {
    return LostEntry.newBuilder().setHistory(history).setIndex(index).setHash(hash).build();
  }

  /**
   * Whether it says anything of a log with this newest membership. It does not of another history,
   * nor of voters that have been created again and have yet to elect a leader.
   */
  public boolean speaksOf(Membership newest) {
    if (!newest.hasHistory()) {
      return newest.getIndex() > 0;
    }
    History theirs = newest.getHistory();
    return history == 0 ? index < theirs.getSinceIndex() : history == theirs.getId();
  }

  /** A log's base is committed, so a log that starts later has not lost the entry. */
  public boolean isMissingFrom(Log log) {
    return index >= log.base().getIndex()
        && !HashChain.holds(log, Position.newBuilder().setIndex(index).setHash(hash).build());
  }
}
