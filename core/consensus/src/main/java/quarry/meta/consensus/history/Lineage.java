package quarry.meta.consensus.history;

import static quarry.meta.protocol.LogPosition.UNKNOWN;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Eras;
import quarry.meta.consensus.wire.History;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.protocol.LogPosition;

/**
 * Answers whether a {@link LogPosition} belongs to a log. One cluster id can have several logs,
 * because its voters can be created again, restored, or started from old disks. Callers decide only
 * what to do about the verdict. Immutable.
 *
 * @param historyId {@link LogPosition#UNKNOWN} if the log has none yet
 * @param closed the eras before the newest, as {@link EraRecorder} left them
 * @param throughIndex how far the last era is known to go on
 * @param keepsEveryEra whether no era will be forgotten from now on, and tokens may name them
 */
public record Lineage(
    long historyId, List<Eras> closed, Eras newest, long throughIndex, boolean keepsEveryEra) {
  /** What a log shows of a position. */
  public enum Verdict {
    SAME_LOG,
    OTHER_LOG,
    /** The log is behind the position. */
    NOT_REACHED,
    /** The position has no era or hash, or the log no longer knows its own at that index. */
    UNPROVEN
  }

  public static Lineage of(StateMetadata state) {
    return new Lineage(
        state.getMembership().getHistory().getId(),
        state.getClosedErasList(),
        EraRecorder.newestOf(state),
        state.getPosition().getIndex(),
        EraRecorder.keepsEveryEra(state.getMembership()));
  }

  /** The same log, whose last era is known to go on up to a later index. */
  public Lineage through(long index) {
    return new Lineage(historyId, closed, newest, index, keepsEveryEra);
  }

  /** The era of an index that this log has committed, or {@link LogPosition#UNKNOWN}. */
  public long eraAt(long index) {
    if (index <= 0 || index > throughIndex) {
      return UNKNOWN;
    }
    Eras eras = newest;
    for (int list = closed.size() - 1; list >= 0 && eras.getFirstIndexes(0) > index; list--) {
      eras = closed.get(list);
    }
    for (int era = eras.getFingerprintsCount() - 1; era >= 0; era--) {
      if (eras.getFirstIndexes(era) <= index) {
        return eras.getFingerprints(era);
      }
    }
    return UNKNOWN;
  }

  /** The {@link #eraAt eras} of a range of indexes, by the first index that each has there. */
  public Map<Long, Long> erasOf(long from, long to) {
    Map<Long, Long> eras = new TreeMap<>();
    long last = eraAt(to);
    long era = eraAt(from);
    eras.put(from, era);
    // An era never returns, so nearly every range is done at once.
    for (long index = from + 1; era != last; index++) {
      if (eraAt(index) != era) {
        era = eraAt(index);
        eras.put(index, era);
      }
    }
    return eras;
  }

  /** Judges by history and era, given how far this log is known to be committed. */
  public Verdict judge(LogPosition position, long committedIndex) {
    if (compare(position.historyId(), historyId) == Verdict.OTHER_LOG) {
      return Verdict.OTHER_LOG;
    }
    return position.index() > committedIndex
        ? Verdict.NOT_REACHED
        : compare(position.era(), eraAt(position.index()));
  }

  /** Judges a replica's committed state by another replica's. */
  public static Verdict judge(StateMetadata own, StateMetadata theirs) {
    LogPosition position =
        new LogPosition(
            own.getMembership().getHistory().getId(),
            own.getPosition().getIndex(),
            EraRecorder.presentEra(own),
            own.getPosition().getHash());
    Lineage lineage = of(theirs);
    Verdict verdict = lineage.judge(position, lineage.throughIndex);
    return verdict == Verdict.UNPROVEN && lineage.hasRestartMissedBy(own)
        ? Verdict.OTHER_LOG
        : verdict;
  }

  /** Judges by the hash that a log has committed at the position's index, if it still has that. */
  public static Verdict judgeByHash(LogPosition position, long loggedHash) {
    return compare(position.hash(), loggedHash);
  }

  /** Judges by a log's next entry, whose hash covers the position's. */
  public static Verdict judgeByNext(LogPosition position, Entry next) {
    if (position.hash() == UNKNOWN) {
      return Verdict.UNPROVEN;
    }
    Position previous =
        Position.newBuilder().setIndex(position.index()).setHash(position.hash()).build();
    return HashChain.follows(previous, next) ? Verdict.SAME_LOG : Verdict.OTHER_LOG;
  }

  /** Whether a peer's history excludes a replica's state, whose own history may have no id. */
  public static boolean isOtherHistory(History theirs, @Nullable History own, StateMetadata state) {
    if (own != null) {
      return own.getId() != theirs.getId();
    }
    // In their history, a membership that was applied this late would have carried its id.
    return state.getMembership().getIndex() > 0
        && state.getPosition().getIndex() >= theirs.getSinceIndex();
  }

  /** Whether a state is known to lack the last restart that this log has up to its index. */
  private boolean hasRestartMissedBy(StateMetadata state) {
    for (int restart = newest.getRestartIndexesCount() - 1; restart >= 0; restart--) {
      long index = newest.getRestartIndexes(restart);
      if (index <= state.getPosition().getIndex()) {
        Eras eras = EraRecorder.newestOf(state);
        boolean wouldKnow =
            eras.getRestartsKnownFrom() != 0 && eras.getRestartsKnownFrom() <= index;
        return wouldKnow
            ? !eras.getRestartFingerprintsList().contains(newest.getRestartFingerprints(restart))
            : state.getMembership().getIndex() < index;
      }
    }
    return false;
  }

  private static Verdict compare(long given, long own) {
    if (given == UNKNOWN || own == UNKNOWN) {
      return Verdict.UNPROVEN;
    }
    return given == own ? Verdict.SAME_LOG : Verdict.OTHER_LOG;
  }
}
