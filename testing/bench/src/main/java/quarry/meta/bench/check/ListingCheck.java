package quarry.meta.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Name;
import quarry.meta.bench.data.Records;
import quarry.meta.protocol.ObjectPages;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Checks one page of objects while it is decoded. Each directory must show its loaded files, and
 * then the task files that existed at the page's index.
 */
final class ListingCheck implements ObjectPages.Visitor {
  private static final long[] NO_SERIALS = {};

  private final Checker checker;
  private final WriteHistory history;
  private final boolean wholeBucket;
  private final long index;
  private final Name expected = new Name();
  private int objects;
  private int prefixes;

  // The directory that the page has reached, and what the page has shown of it.
  private Directory directory;
  private int prefixLength;
  private long nextKey;
  private long endKey;
  private String previousTask = "";
  private long[] serials = NO_SERIALS;
  private int tasks;

  ListingCheck(
      Checker checker, WriteHistory history, Directory start, boolean wholeBucket, long index) {
    this.checker = checker;
    this.history = history;
    this.wholeBucket = wholeBucket;
    this.index = index;
    enter(start);
  }

  @Override
  public void object(byte[] key, int length, ObjectRecord.Builder record) {
    objects++;
    for (; nextKey < endKey; nextKey++) {
      if (directory.appendFile(expected.cutTo(prefixLength), nextKey).is(key, length)) {
        checker.summary(directory, nextKey++, record, index);
        return;
      }
      require(checker.mayBeDeleted(directory, nextKey, index), "a listed key is wrong");
    }
    if (expected.cutTo(prefixLength).append(Directory.TASK).isPrefixOf(key, length)) {
      task(new String(key, 0, length, UTF_8), record);
      return;
    }
    unlistedTasks(false);
    Directory next = wholeBucket ? directory.next() : null;
    if (next == null) {
      throw Checker.wrong("the listing has a key that cannot be there", directory, index);
    }
    enter(next);
    // No run deletes a directory's first file.
    directory.appendFile(expected.cutTo(prefixLength), nextKey);
    require(expected.is(key, length), "a listed key is wrong");
    checker.summary(directory, nextKey++, record, index);
  }

  @Override
  public void prefix(byte[] prefix, int length) {
    prefixes++;
  }

  /** Checks that the page may end here, and returns how many objects it held. */
  int end(String continuationToken, int maxKeys) {
    boolean truncated = Checker.checkSize(continuationToken, objects, prefixes, maxKeys);
    while (!truncated && nextKey < endKey && checker.mayBeDeleted(directory, nextKey, index)) {
      nextKey++;
    }
    if (nextKey == endKey) {
      unlistedTasks(truncated);
    }
    boolean isComplete = nextKey == endKey && (!wholeBucket || directory.next() == null);
    require(truncated || isComplete, "the listing ends early");
    return objects;
  }

  private void enter(Directory next) {
    directory = next;
    prefixLength = next.appendPrefix(expected.cutTo(0)).length();
    nextKey = next.firstKey();
    endKey = nextKey + next.files();
    previousTask = "";
    tasks = 0;
  }

  private void task(String name, ObjectRecord.Builder record) {
    require(name.compareTo(previousTask) > 0, "keys are out of order");
    previousTask = name;
    long stamp = Records.stampOf(record, Records.taskOwner(directory), true);
    require(stamp != Records.CORRUPT, "a listed record is corrupt");
    long serial = directory.taskSerial(name, prefixLength);
    if (history.isOurs(stamp)) {
      Checker.task(findTask(name, serial), stamp, index);
    }
    if (tasks == serials.length) {
      serials = Arrays.copyOf(serials, 2 * tasks + 4);
    }
    serials[tasks++] = serial;
  }

  private TrackedKey findTask(String name, long serial) {
    TrackedKey key = history.task(directory, serial);
    if (key == null) {
      throw new WrongAnswer(name + " is listed at " + index + ", but was never written");
    }
    return key;
  }

  /** Checks that each of this run's task files that the page passes over could be absent. */
  private void unlistedTasks(boolean cut) {
    for (TrackedKey key = history.firstTask(directory); key != null; key = key.next()) {
      long serial = history.taskSerial(key.id());
      if (Arrays.binarySearch(serials, 0, tasks, serial) >= 0
          || key.allows(TrackedKey.ABSENT, index, true)) {
        continue;
      }
      boolean beyondPage = cut && (tasks == 0 || serial > serials[tasks - 1]);
      if (!beyondPage) {
        throw new WrongAnswer(key.name() + " is missing from a listing at " + index);
      }
    }
  }

  private void require(boolean condition, String problem) {
    Checker.require(condition, problem, directory, index);
  }
}
