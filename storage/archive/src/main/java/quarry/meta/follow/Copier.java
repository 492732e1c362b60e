package quarry.meta.follow;

import com.google.protobuf.ByteString;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ScanPage;

/**
 * Copies every object while writes go on, and holds nothing on any node.
 *
 * <p>Each scanned page is exact at an index of its own, no lower than the last page's. The copier
 * first brings the objects that it has already covered to that index, from the log, and then adds
 * the page. It skips a change to a key that is not covered yet, since a later page will show the
 * outcome. So after every step, what the sink has been given adds up to exactly the covered objects
 * at the follower's index, and a copy can go on from there at any replica.
 *
 * <p>It never blocks. A read that failed throws {@link QuarryException}, and the next call makes it
 * again. For one thread.
 */
public final class Copier {
  /** Takes a copy. A key's page comes before any change to it, and its changes come in order. */
  public interface Sink {
    /** Takes the objects from a scan position up to the page's {@code next}. */
    void add(ByteString from, ScanPage page);

    void apply(ChangeEntry entry, Change change);

    /** While it is, a step ends after the entry at hand. */
    boolean isFull();
  }

  /** For full speed: a sink takes a page much faster than a busy replica sends one. */
  public static final int RANGES = 16;

  private final LogFollower log;
  private final ParallelScan scan;
  private final Sink sink;

  /**
   * Whether its pages show the open uploads and old versions of their keys. A full copy takes those
   * from a pin.
   */
  private final boolean hasUploads;

  /** Objects that changes have added to the covered keys, less those that they have deleted. */
  private long growth;

  /**
   * Goes on from {@code progress} at the follower's index. A new copy moves the follower first.
   *
   * @param ranges how many ranges of keys a new copy reads at once
   */
  public Copier(
      SourceReader source,
      Detail detail,
      int ranges,
      ScanProgress progress,
      LogFollower log,
      Sink sink) {
    this.log = log;
    this.scan = new ParallelScan(source.in(log.history()), detail, ranges, progress);
    this.sink = sink;
    this.hasUploads = detail != Detail.FULL;
  }

  public ScanProgress progress() {
    ScanProgress scanned = scan.progress();
    return new ScanProgress(
        scanned.unread(), scanned.objects() + growth, scanned.expectedObjects());
  }

  public boolean coversAll() {
    return scan.progress().coversAll();
  }

  /** Hands on at most a page of objects or of changes. Returns false if only a reply can help. */
  public boolean advance() {
    SourceReader.Answer<ScanPage> page = scan.peek(log.index());
    if (page == null) {
      return false;
    }
    if (page.index() < log.index()) {
      throw new IllegalStateException("a page at " + page.index() + " came after " + log.index());
    }
    if (scan.isAtStart()) {
      // Nothing is covered yet, so no earlier entry matters.
      long known = log.history().id();
      log.restartAt(page.index(), new History(known != 0 ? known : scan.historyId(), 0));
    }
    // The entries up to the newest page travel while older pages are handed on.
    boolean received = log.receiveThrough(scan.newestIndex());
    if (log.index() < page.index()) {
      return applyThrough(page.index()) || received;
    }
    sink.add(scan.remove(page.body(), count(page.body())), page.body());
    return true;
  }

  /**
   * Once it {@link #coversAll}: takes a step toward a committed index, and stops exactly there.
   * Returns false if only a reply can help.
   */
  public boolean advanceTo(long index) {
    boolean received = log.receiveThrough(index);
    return applyThrough(index) || received;
  }

  private boolean applyThrough(long limit) {
    long before = log.index();
    ChangeEntry entry;
    while (!sink.isFull() && (entry = log.next(limit)) != null) {
      for (Change change : entry.getChangesList()) {
        boolean isObject = change.getKind() == Change.Kind.OBJECT;
        if (isScanned(change.getKind())
            && scan.progress().covers(change.getBucket(), change.getKey())) {
          growth += isObject ? (change.hasAfter() ? 1 : 0) - (change.hasBefore() ? 1 : 0) : 0;
          sink.apply(entry, change);
        }
      }
    }
    return log.index() > before;
  }

  /** Whether the scan copies the rows that such a change alters. */
  private boolean isScanned(Change.Kind kind) {
    return switch (kind) {
      case OBJECT -> true;
      case UPLOAD, OLD_VERSION -> hasUploads;
      case BUCKET_CREATED, BUCKET_UPDATED, BUCKET_DELETED, PARTS_FREED -> false;
      case UNRECOGNIZED -> throw new IllegalArgumentException("a change of an unknown kind");
    };
  }

  private static int count(ScanPage page) {
    return page.getUsage().getSizesCount()
        + page.getBucketsList().stream().mapToInt(BucketObjects::getObjectsCount).sum();
  }
}
