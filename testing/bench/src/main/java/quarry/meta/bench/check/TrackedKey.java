package quarry.meta.bench.check;

import org.jspecify.annotations.Nullable;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Records;

/**
 * A passing handle on the history of one key that this run writes; keep its {@link #id} instead. A
 * key has at most one write in flight, and none after one whose outcome is unknown, so its versions
 * are in log order. One thread begins writes; any thread may end them or check a read.
 */
public final class TrackedKey {
  /** The stamp of a key that does not exist. */
  public static final long ABSENT = -1;

  // A key's row: its number or, for a task file, the complement of its directory's first; the next
  // key in its list; its newest version.
  static final int KEY_COLUMNS = 3;
  static final int PLACE = 0;
  static final int NEXT = 1;
  private static final int NEWEST = 2;

  // A version's row.
  static final int VERSION_COLUMNS = 3;
  private static final int STAMP = 0;
  private static final int INDEX = 1;
  private static final int PREVIOUS = 2;

  // In place of an index.
  private static final long IN_DOUBT = Long.MAX_VALUE;
  private static final long REFUSED = Long.MAX_VALUE - 1;

  private final WriteHistory history;
  private final Table versions;
  private final Directory directory;
  private final int id;

  TrackedKey(WriteHistory history, Directory directory, int id) {
    this.history = history;
    this.versions = history.versions;
    this.directory = directory;
    this.id = id;
  }

  /** Above 0. See {@link WriteHistory#key}. */
  public int id() {
    return id;
  }

  public Directory directory() {
    return directory;
  }

  public String name() {
    return isTask() ? directory.taskKey(history.taskSerial(id)) : directory.fileKey(number());
  }

  public boolean isTask() {
    return number() < 0;
  }

  public long owner() {
    return isTask() ? Records.taskOwner(directory) : number();
  }

  /** Call before sending a write that will leave the key with this stamp. */
  public void begin(long stamp) {
    int version = versions.add();
    versions.set(version, STAMP, stamp);
    versions.set(version, INDEX, IN_DOUBT);
    versions.set(version, PREVIOUS, newest());
    history.keys.set(id, NEWEST, version);
  }

  /** Ends the write in flight. */
  public void tookEffectAt(long index) {
    versions.set(newest(), INDEX, index);
  }

  /** Ends the write in flight. */
  public void certainlyFailed() {
    versions.set(newest(), INDEX, REFUSED);
  }

  /** Whether a write is in flight, or ended without a known outcome. */
  public boolean inDoubt() {
    return versions.get(newest(), INDEX) == IN_DOUBT;
  }

  /** A task file's stamp after its last acknowledged write. */
  public long stamp() {
    int version = newest();
    while (versions.get(version, INDEX) >= REFUSED) {
      version = versions.getInt(version, PREVIOUS);
    }
    return version == Table.NONE ? ABSENT : versions.get(version, STAMP);
  }

  /** A loaded key's number; negative for a task file. */
  public long number() {
    return history.keys.get(id, PLACE);
  }

  /** The next in the directory's list of tracked task files, or of tracked loaded keys. */
  @Nullable TrackedKey next() {
    return history.keyOrNull(directory, history.keys.getInt(id, NEXT));
  }

  /** Whether a task file was removed at or before an index. Its name is never used again. */
  boolean goneBy(long index) {
    int version = newest();
    return versions.get(version, STAMP) == ABSENT && versions.get(version, INDEX) <= index;
  }

  /**
   * Whether a read that reflects {@code index} may see this stamp.
   *
   * @param predatesRun whether the stamp is what the key could have held before this run
   */
  boolean allows(long stamp, long index, boolean predatesRun) {
    for (int version = newest();
        version != Table.NONE;
        version = versions.getInt(version, PREVIOUS)) {
      long at = versions.get(version, INDEX);
      boolean matches = versions.get(version, STAMP) == stamp;
      boolean mayShow = at == IN_DOUBT || (at != REFUSED && !history.indexesAreExact);
      if (at <= index || (mayShow && matches)) {
        return matches;
      }
    }
    return predatesRun;
  }

  private int newest() {
    return history.keys.getInt(id, NEWEST);
  }
}
