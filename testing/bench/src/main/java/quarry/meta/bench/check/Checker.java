package quarry.meta.bench.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Records;
import quarry.meta.protocol.ObjectPages;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.ObjectRecordOrBuilder;

/**
 * Checks that an answer is exactly what the namespace held at the index that it names, and throws
 * {@link WrongAnswer} if not. Keys that other runs or shards write must be intact and in order, but
 * only they know which version is current. Thread-safe.
 */
public final class Checker {
  private final WriteHistory history;
  private final boolean statsHaveLocations;

  public Checker(WriteHistory history) {
    this(history, true);
  }

  /** A stat over S3 shows no location. */
  public Checker(WriteHistory history, boolean statsHaveLocations) {
    this.statsHaveLocations = statsHaveLocations;
    this.history = history;
  }

  /** {@code floor} is the highest index acknowledged before the read was sent. */
  public static void fresh(long index, long floor) {
    if (index < floor) {
      throw new WrongAnswer("stale: reflects " + index + ", but " + floor + " was acknowledged");
    }
  }

  /** Checks a stat of a loaded key. */
  public void file(Directory directory, long key, @Nullable ObjectRecord record, long index) {
    if (record != null) {
      loaded(directory, key, Records.stampOf(record, key, !statsHaveLocations), index);
    } else if (!mayBeDeleted(directory, key, index)) {
      throw new WrongAnswer(directory.fileKey(key) + " is missing at " + index);
    }
  }

  /** Whether this run may have deleted a loaded key by an index. */
  boolean mayBeDeleted(Directory directory, long key, long index) {
    TrackedKey tracked = history.find(directory, key);
    return tracked != null && tracked.allows(TrackedKey.ABSENT, index, false);
  }

  /** Checks the size, etag and class of a loaded key. */
  public void summary(Directory directory, long key, ObjectRecordOrBuilder record, long index) {
    loaded(directory, key, Records.stampOf(record, key, true), index);
  }

  /** Checks a stat of a key that this run has written. */
  public void tracked(TrackedKey key, @Nullable ObjectRecord record, long index) {
    if (key.isTask()) {
      task(
          key,
          record == null
              ? TrackedKey.ABSENT
              : Records.stampOf(record, key.owner(), !statsHaveLocations),
          index);
    } else {
      file(key.directory(), key.number(), record, index);
    }
  }

  /**
   * Checks a page of objects that starts at the beginning of a directory, and returns its count.
   *
   * @param wholeBucket whether the listing runs on into later directories
   */
  public int objects(Directory start, boolean wholeBucket, int maxKeys, ByteString page, long index)
      throws InvalidProtocolBufferException {
    ListingCheck check = new ListingCheck(this, history, start, wholeBucket, index);
    return check.end(ObjectPages.visit(page, check), maxKeys);
  }

  /** Checks a page of a parent's subdirectories, of which {@code start} should be the first. */
  public static void subdirectories(Directory start, int maxKeys, ObjectPage page, long index) {
    int count = page.getPrefixesCount();
    boolean truncated =
        checkSize(page.getContinuationToken(), count, page.getObjectsCount(), maxKeys);
    int remaining = start.siblingsFromHere();
    require(truncated ? count < remaining : count == remaining, "wrong prefix count", start, index);
    String parent = start.parentPrefix();
    for (int i = 0; i < count; i++) {
      String prefix = page.getPrefixes(i).toStringUtf8();
      require(prefix.equals(start.siblingPrefix(parent, i)), "wrong prefix", start, index);
    }
  }

  /** Returns whether the page is truncated, which only a full one may be. */
  static boolean checkSize(String continuationToken, int entries, int strays, int maxKeys) {
    boolean truncated = !continuationToken.isEmpty();
    if (strays > 0 || entries > maxKeys || (truncated && entries < maxKeys)) {
      throw new WrongAnswer(
          "a page of at most %d has %d entries and %d of the wrong kind; truncated: %b"
              .formatted(maxKeys, entries, strays, truncated));
    }
    return truncated;
  }

  private void loaded(Directory directory, long key, long stamp, long index) {
    TrackedKey tracked = history.find(directory, key);
    boolean predatesRun = stamp != Records.CORRUPT && !history.isOurs(stamp);
    if (tracked == null ? !predatesRun : !tracked.allows(stamp, index, predatesRun)) {
      throw wrongVersion(directory.fileKey(key), stamp, index);
    }
  }

  static void task(TrackedKey key, long stamp, long index) {
    if (!key.allows(stamp, index, stamp == TrackedKey.ABSENT)) {
      throw wrongVersion(key.name(), stamp, index);
    }
  }

  private static WrongAnswer wrongVersion(String key, long stamp, long index) {
    String seen =
        stamp == TrackedKey.ABSENT
            ? "missing"
            : stamp == Records.CORRUPT ? "corrupt" : "version " + Long.toHexString(stamp);
    return new WrongAnswer(key + " is " + seen + " at " + index + ", which it was not");
  }

  static void require(boolean condition, String problem, Directory directory, long index) {
    if (!condition) {
      throw wrong(problem, directory, index);
    }
  }

  static WrongAnswer wrong(String problem, Directory directory, long index) {
    return new WrongAnswer(
        problem + " in " + directory.bucket() + "/" + directory.prefix() + " at " + index);
  }
}
