package quarry.meta.consensus;

import quarry.meta.consensus.wire.History;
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
  /** Takes the newest membership at the position. */
  public static Watermark at(Position position, Membership membership) {
    return new Watermark(membership.getHistory().getId(), position.getIndex(), position.getHash());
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
