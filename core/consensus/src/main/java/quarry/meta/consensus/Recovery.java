package quarry.meta.consensus;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** What a starting node concludes about its disk. Real and simulated storage both ask here. */
public final class Recovery {
  /** The place in a mark of release 0.1.0, which did not say where its folder was. */
  public static final long UNKNOWN_PLACE = 0;

  /**
   * How far a voter's folder has got, as the folder shows it or as a start mark remembers it.
   *
   * @param place stands for the folder's path, in one boot of one machine
   * @param stateCounter rises with every save of the voter's state
   * @param logCounter rises with every write to the log
   */
  public record Stamp(long place, ByteString startId, long stateCounter, long logCounter) {}

  private Recovery() {}

  /**
   * Judges a folder by the machine's start mark. A mark speaks only of its own place and start: a
   * start on a mistyped path, an unmounted volume or a copy says nothing against the real folder.
   */
  public static VoterStore.Disk judge(Stamp folder, @Nullable Stamp mark) {
    if (mark == null || !mark.startId().equals(folder.startId())) {
      return VoterStore.Disk.UNPROVEN;
    }
    boolean samePlace = mark.place() == folder.place();
    if (folder.stateCounter() < mark.stateCounter() || folder.logCounter() < mark.logCounter()) {
      return samePlace ? VoterStore.Disk.LOST : VoterStore.Disk.UNPROVEN;
    }
    return samePlace || mark.place() == UNKNOWN_PLACE
        ? VoterStore.Disk.CURRENT
        : VoterStore.Disk.UNPROVEN;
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
