package quarry.meta.consensus.raft;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.VoterStore;

/** What a starting node concludes about its disk. Real and simulated storage both ask here. */
public final class Recovery {
  /** The place in a mark of release 0.1.0, which did not say where its folder was. */
  public static final long UNKNOWN_PLACE = 0;

  /** The salt in a mark of a release up to 0.2.0, which did not say whose log it had counted. */
  public static final long UNKNOWN_SALT = 0;

  /**
   * A place in the files of one log. Only one process ever writes a segment, so a log that has the
   * same segment up to there has everything that was written before.
   *
   * @param counter rises with every write, but another log counts through the same numbers
   * @param salt random, and drawn for each segment
   */
  public record LogPoint(long counter, long salt) {}

  /** What a log's files show of a point. */
  public enum Evidence {
    HOLDS,
    LACKS,
    /** It has no segment that old. */
    TRIMMED
  }

  /**
   * How far a voter's folder has got, as the folder shows it or as a start mark remembers it.
   *
   * @param place stands for the folder's path, in one boot of one machine
   * @param stateCounter rises with every save of the voter's state, and every opening
   */
  public record Stamp(long place, ByteString startId, long stateCounter, LogPoint log) {}

  /**
   * What a start mark remembers. A start that is refused, or runs on a wrong folder, replaces only
   * the stamp, so the evidence against an old copy outlasts it.
   *
   * @param verifiedStart a hash of the last start id that was verified
   * @param verifiedLog how far that start's log got
   */
  public record Mark(Stamp latest, long verifiedStart, LogPoint verifiedLog) {
    /** The mark once a folder has durably got to a stamp. */
    public static Mark after(@Nullable Mark before, Stamp now, boolean verified) {
      return verified || before == null
          ? new Mark(now, hash(now.startId()), now.log())
          : new Mark(now, before.verifiedStart(), before.verifiedLog());
    }
  }

  private Recovery() {}

  /**
   * Judges a folder by the machine's start mark. A mark speaks only of its own starts: one on a
   * mistyped path, an unmounted volume or a copy says nothing here against the real folder.
   */
  public static VoterStore.Disk judge(
      Stamp folder, Function<LogPoint, Evidence> log, @Nullable Mark mark) {
    VoterStore.Disk verdict = compare(folder, log, mark);
    return verdict == VoterStore.Disk.CURRENT && mark != null && fitsOtherLogs(mark.latest().log())
        ? VoterStore.Disk.UNPROVEN
        : verdict;
  }

  /** Whether a release up to 0.2.0 was the last to run on this folder, as far as its mark shows. */
  public static boolean wasLeftByEarlierRelease(
      Stamp folder, Function<LogPoint, Evidence> log, @Nullable Mark mark) {
    return mark != null
        && mark.latest().log().salt() == UNKNOWN_SALT
        && compare(folder, log, mark) == VoterStore.Disk.CURRENT;
  }

  /** A new folder's mark has no salt either, but it has counted nothing that a log could lack. */
  private static boolean fitsOtherLogs(LogPoint point) {
    return point.salt() == UNKNOWN_SALT && point.counter() > 0;
  }

  private static VoterStore.Disk compare(
      Stamp folder, Function<LogPoint, Evidence> log, @Nullable Mark mark) {
    if (mark == null) {
      return VoterStore.Disk.UNPROVEN;
    }
    Stamp latest = mark.latest();
    if (!latest.startId().equals(folder.startId())) {
      return mark.verifiedStart() == hash(folder.startId())
              && evidence(folder, log, mark.verifiedLog()) == Evidence.LACKS
          ? VoterStore.Disk.LOST
          : VoterStore.Disk.UNPROVEN;
    }
    Evidence evidence = evidence(folder, log, latest.log());
    if (evidence == Evidence.TRIMMED && folder.stateCounter() > latest.stateCounter()) {
      // It has been opened where the mark did not follow it.
      return VoterStore.Disk.UNPROVEN;
    }
    if (evidence != Evidence.HOLDS || folder.stateCounter() < latest.stateCounter()) {
      return VoterStore.Disk.LOST;
    }
    return latest.place() == folder.place() || latest.place() == UNKNOWN_PLACE
        ? VoterStore.Disk.CURRENT
        : VoterStore.Disk.UNPROVEN;
  }

  private static Evidence evidence(Stamp folder, Function<LogPoint, Evidence> log, LogPoint point) {
    if (point.salt() != UNKNOWN_SALT) {
      return log.apply(point);
    }
    return folder.log().counter() < point.counter() ? Evidence.LACKS : Evidence.HOLDS;
  }

  private static long hash(ByteString startId) {
    return Hashing.xxh3_64().hashBytesToLong(startId.toByteArray());
  }

  /**
   * Whether a log that passes its checksums can be kept. It need not reach back to the store, since
   * a checkpoint can fill the gap. But peers are told that its base is committed, and that is
   * unknown if its first files have simply gone missing.
   *
   * @param startsAtReset whether it was begun at its base, which is only done at a committed entry
   * @param trimmedIndex how far the node itself has recorded dropping entries
   */
  public static boolean keepsLog(
      long baseIndex, boolean startsAtReset, long trimmedIndex, long storeIndex) {
    return startsAtReset || baseIndex <= Math.max(trimmedIndex, storeIndex);
  }
}
