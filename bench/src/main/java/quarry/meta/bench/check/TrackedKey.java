package quarry.meta.bench.check;

import org.jspecify.annotations.Nullable;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Records;

/**
 * The history of one key that this run writes. A key has at most one write in flight, and none
 * after one whose outcome is unknown, so its versions are in log order. One thread begins writes;
 * any thread may end them or check a read.
 */
public final class TrackedKey {
  /** The stamp of a key that does not exist. */
  public static final long ABSENT = -1;

  /** In place of a key number, for a task file. */
  static final int TASK = -1;

  private static final long IN_DOUBT = Long.MAX_VALUE;
  private static final long REFUSED = Long.MAX_VALUE - 1;

  private final Directory directory;
  private final String name;
  final int number;
  private volatile @Nullable Version newest;

  /** The directory's next tracked key. */
  volatile @Nullable TrackedKey next;

  /** One write to the key. */
  public static final class Version {
    private final long stamp;
    private final @Nullable Version previous;
    private volatile long index = IN_DOUBT;

    private Version(long stamp, @Nullable Version previous) {
      this.stamp = stamp;
      this.previous = previous;
    }

    public void tookEffectAt(long logIndex) {
      index = logIndex;
    }

    public void certainlyFailed() {
      index = REFUSED;
    }
  }

  TrackedKey(Directory directory, String name, int number) {
    this.directory = directory;
    this.name = name;
    this.number = number;
  }

  public Directory directory() {
    return directory;
  }

  public String name() {
    return name;
  }

  public boolean isTask() {
    return number == TASK;
  }

  public long owner() {
    return isTask() ? Records.taskOwner(directory) : number;
  }

  /** Call before sending a write that will leave the key with this stamp. */
  public Version begin(long stamp) {
    Version version = new Version(stamp, newest);
    newest = version;
    return version;
  }

  /** Whether a write is in flight, or ended without a known outcome. */
  public boolean inDoubt() {
    Version version = newest;
    return version != null && version.index == IN_DOUBT;
  }

  /** A task file's stamp after its last acknowledged write. */
  public long stamp() {
    Version version = newest;
    while (version != null && version.index >= REFUSED) {
      version = version.previous;
    }
    return version == null ? ABSENT : version.stamp;
  }

  /** Whether a task file was removed at or before an index. Its name is never used again. */
  boolean goneBy(long index) {
    Version version = newest;
    return version != null && version.stamp == ABSENT && version.index <= index;
  }

  /**
   * Whether a read that reflects {@code index} may see this stamp.
   *
   * @param predatesRun whether the stamp is what the key could have held before this run
   */
  boolean allows(long stamp, long index, boolean predatesRun) {
    for (Version version = newest; version != null; version = version.previous) {
      long at = version.index;
      if (at <= index) {
        return version.stamp == stamp;
      }
      if (at == IN_DOUBT && version.stamp == stamp) {
        return true;
      }
    }
    return predatesRun;
  }
}
