package quarry.meta.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.backup.BackupFile;
import quarry.meta.backup.BackupInfo;
import quarry.meta.backup.Overlay;
import quarry.meta.client.Cursor;
import quarry.meta.follow.WitnessedTime;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.remote.Location;

/**
 * An archive as it was when it was opened. It needs no cluster and takes no lock, so an archiver
 * may be running; open it again to see more. Immutable.
 */
public final class Archive {
  final ArchiveStore store;
  final Manifest manifest;

  Archive(ArchiveStore store, Manifest manifest) {
    this.store = store;
    this.manifest = manifest;
  }

  public static Archive open(Path folder) throws IOException {
    return open(new Location.Local(folder));
  }

  public static Archive open(Location location) throws IOException {
    ArchiveStore store =
        switch (location) {
          case Location.Local folder -> new ArchiveFolder(folder.path());
          case Location.Remote prefix -> new ArchiveBucket(prefix);
        };
    return new Archive(store, store.readManifest());
  }

  public String clusterId() {
    return manifest.getClusterId();
  }

  public long historyId() {
    return manifest.getHistoryId();
  }

  public Duration retention() {
    return Duration.ofMillis(manifest.getRetentionMs());
  }

  public Duration baseInterval() {
    return Duration.ofMillis(manifest.getBaseIntervalMs());
  }

  /** The archive holds the entries after this. The namespace is known from its first base. */
  public Point start() {
    return Point.of(files().getFirst().getStart());
  }

  public Point end() {
    return Point.of(files().getLast().getEnd());
  }

  /** Where it has a copy of the whole namespace, in log order. */
  public List<Point> bases() {
    return manifest.getBasesList().stream().map(base -> Point.of(base.getAt())).toList();
  }

  /**
   * The first moment that it lists: where it was begun, unless the moments before its first base
   * expired. Earlier entries serve only to prove bills.
   */
  public Point firstMoment() {
    return bases().stream()
        .findFirst()
        .filter(
            base ->
                base.index() <= manifest.getExpiredBefore()
                    || looksTrimmedBySecondRelease(base)
                    || end().timeMs() - base.timeMs() >= manifest.getRetentionMs())
        .orElseGet(this::begunAt);
  }

  /** Its start, unless the log's first entries have been put before that. */
  private Point begunAt() {
    return files().stream()
        .map(file -> Point.of(file.getStart()))
        .filter(at -> start().index() == 0 && at.index() == manifest.getExpiredBefore())
        .findFirst()
        .orElse(start());
  }

  /**
   * Release 0.2.0 did not record what expired. It kept all of the file with the first base in it.
   */
  private boolean looksTrimmedBySecondRelease(Point firstBase) {
    return manifest.getBases(0).getAddedAtSteadyMs() == 0
        && firstBase.index() <= files().getFirst().getEnd().getIndex();
  }

  /** The tokens of the pins whose bases it still hopes to get, by index. */
  public SortedMap<Long, String> awaitedPins() {
    SortedMap<Long, String> pins = new TreeMap<>();
    manifest.getEarlierBasesList().forEach(pin -> pins.put(pin.getAt().getIndex(), pin.getToken()));
    if (manifest.hasNextBase()) {
      pins.put(manifest.getNextBase().getAt().getIndex(), manifest.getNextBase().getToken());
    }
    return pins;
  }

  /** Whether a base there would lead to moments that no other does. */
  boolean wantsBaseAt(long index) {
    return index >= firstMoment().index()
        && (index > end().index() || startsFileAt(index))
        && baseFor(Math.min(index, end().index())).isEmpty();
  }

  /**
   * Where it cannot give the namespace, in log order: entries are missing, or no base leads there.
   * The moments that wait for the next base are not counted until that has come.
   */
  public List<Gap> gaps() {
    List<Gap> missing = missingEntries();
    List<Gap> gaps = new ArrayList<>();
    Point reached = firstMoment();
    for (Point base : bases()) {
      if (base.index() > reached.index()) {
        gaps.add(new Gap(reached, base));
      }
      reached = firstAfter(missing, base.index()).map(Gap::from).orElse(end());
    }
    if (firstAfter(missing, reached.index()).isPresent()) {
      gaps.add(new Gap(reached, firstPinFrom(missing.getLast().to())));
    }
    return gaps;
  }

  /** No base will lead to the entries at a gap's end. Gives the point itself if there is no pin. */
  private Point firstPinFrom(Point point) {
    return pins().filter(pin -> pin.index() >= point.index()).findFirst().orElse(point);
  }

  /** Where it hopes to get bases, in log order. */
  Stream<Point> pins() {
    return Stream.concat(
            manifest.getEarlierBasesList().stream(),
            Stream.of(manifest.getNextBase()).filter(_ -> manifest.hasNextBase()))
        .map(pin -> Point.of(pin.getAt()));
  }

  /** Whether its first base is later than its first moment, as when the copy began again. */
  boolean lacksFirstBase() {
    return manifest.getBasesCount() > 0 && wantsBaseAt(firstMoment().index());
  }

  /** The stretches that left the log unarchived since the archive was begun, in log order. */
  public List<Gap> missingEntries() {
    long begun = begunAt().index();
    return holes().stream().filter(gap -> gap.to().index() > begun).toList();
  }

  /** The entries before its start, unless it has them or has let any expire. */
  Optional<Gap> prologue() {
    boolean isLacked =
        start().index() > 0 && manifest.getExpiredBefore() == 0 && firstMoment().equals(start());
    return isLacked ? Optional.of(new Gap(Point.BEGINNING, start())) : Optional.empty();
  }

  /** What lies between its files, in log order. */
  List<Gap> holes() {
    List<Gap> gaps = new ArrayList<>();
    Point reached = start();
    for (ChangeFile file : files()) {
      if (file.getStart().getIndex() != reached.index()) {
        gaps.add(new Gap(reached, Point.of(file.getStart())));
      }
      reached = Point.of(file.getEnd());
    }
    return gaps;
  }

  /** The first stretch between its start and its end that lacks any entry after this index. */
  public Optional<Gap> gapAfter(long index) {
    return firstAfter(holes(), index);
  }

  private static Optional<Gap> firstAfter(List<Gap> gaps, long index) {
    return gaps.stream().filter(gap -> gap.to().index() > index).findFirst();
  }

  public long changeCount() {
    return files().stream().mapToLong(ChangeFile::getChanges).sum();
  }

  public long changeBytes() {
    return files().stream().mapToLong(ChangeFile::getBytes).sum();
  }

  public long baseBytes() {
    return manifest.getBasesList().stream().mapToLong(BaseFile::getBytes).sum();
  }

  /** Whether it holds the entry that follows this index. */
  public boolean holdsChangesAfter(long index) {
    return reachFrom(index) > index;
  }

  /** Whether the log's time was set back, after the index, to before this time. */
  public boolean wasResetBefore(long timeMs, long afterIndex) {
    // A reset ends a file.
    return files().stream()
        .flatMap(file -> Stream.of(file.getStart(), file.getEnd()))
        .anyMatch(
            at -> at.getIndex() > afterIndex && at.getTimeMs() != 0 && at.getTimeMs() < timeMs);
  }

  /** Gives nothing unless it {@link #holdsChangesAfter} the index. */
  public ChangeReader changesAfter(long index) {
    return changesBetween(index, reachFrom(index));
  }

  /** Passes over any gap between the two. The last page may go beyond the second. */
  ChangeReader changesBetween(long afterIndex, long throughIndex) {
    List<ChangeFile> later =
        files().stream().filter(file -> file.getEnd().getIndex() > afterIndex).toList();
    return new ChangeReader(store, later, afterIndex, throughIndex);
  }

  /** Passes over any gap between the two. */
  void forEachEntry(long afterIndex, long throughIndex, IOConsumer<ChangeEntry> entries)
      throws IOException {
    try (ChangeReader reader = changesBetween(afterIndex, throughIndex)) {
      for (ChangePage page; (page = reader.next()) != null; ) {
        for (ChangeEntry entry : page.getEntriesList()) {
          if (entry.getIndex() <= throughIndex) {
            entries.accept(entry);
          }
        }
      }
    }
  }

  /** How far the entries go on from an index without a gap. */
  long reachFrom(long index) {
    long end = gapAfter(index).map(Gap::from).orElse(end()).index();
    return index < start().index() ? index : Math.max(index, end);
  }

  /** The newest base from which the entries lead to this index. */
  public Optional<Point> baseFor(long index) {
    return bases().reversed().stream()
        .filter(base -> base.index() <= index)
        .findFirst()
        .filter(base -> reachFrom(base.index()) >= index);
  }

  /** Hands on a base's settings, buckets and objects, and throws at the end if it is damaged. */
  public void readBase(Point base, BackupFile.Visitor visitor) throws IOException {
    BaseFile stored = stored(base);
    Location file = store.locationOf(stored);
    BackupInfo found = BackupFile.read(file, visitor);
    if (!found.clusterId().equals(clusterId())
        || found.index() != base.index()
        || found.digest() != stored.getDigest()) {
      throw new IOException(file + " is not the base that the manifest names");
    }
  }

  BaseFile stored(Point base) {
    return manifest.getBases(bases().indexOf(base));
  }

  /**
   * Replays the changes since the nearest base, to give the namespace at an index.
   *
   * @param scratch a folder with room for about twice the archived size of those changes
   * @throws IllegalArgumentException if the archive cannot tell, with the reason
   */
  public ArchivedNamespace namespaceAt(long index, Path scratch) throws IOException {
    return new ArchivedNamespace(this, requireBase(index), index, null, Overlay.LATEST, scratch);
  }

  /** As {@link #namespaceAt}, for one bucket, which must have existed then. */
  public ArchivedNamespace bucketAt(long index, String bucket, Path scratch) throws IOException {
    return new ArchivedNamespace(this, requireBase(index), index, bucket, Overlay.LATEST, scratch);
  }

  /**
   * As {@link #bucketAt}, for the objects that were deleted after one index and up to another, as
   * they were just before. Renames, and keys that have been written since, are left out.
   *
   * @param by only the deletes of the credential with this name, or null for all
   * @param acrossGaps the caller vouches that none of those keys or their locations was written in
   *     a later gap
   * @param onLeftOut is told of each key that {@link SharedLocations#SKIP} leaves out, and why
   */
  public ArchivedNamespace deletedBetween(
      long afterIndex,
      long throughIndex,
      String bucket,
      @Nullable String by,
      boolean acrossGaps,
      SharedLocations shared,
      Consumer<String> onLeftOut,
      Path scratch)
      throws IOException {
    Point base = requireBase(afterIndex);
    long reach = reachFrom(afterIndex);
    if (throughIndex < afterIndex) {
      throw new IllegalArgumentException("the deletes would end before they begin");
    } else if (throughIndex > reach) {
      throw notHeld("all of those deletes", whyEndsAt(reach));
    } else if (reach < end().index() && !acrossGaps) {
      throw new IllegalArgumentException(
          "the archive cannot tell which of those keys were written again: %s. If none of them, and none of their locations, was written then, add --across-gaps"
              .formatted(whyEndsAt(reach)));
    }
    Deletions deletions = new Deletions(afterIndex, throughIndex, by);
    return new Undo(this, base, deletions, bucket, scratch).replay(shared, onLeftOut);
  }

  private Point requireBase(long index) {
    return baseFor(index).orElseThrow(() -> notHeld("index " + index, whyNotHeld(index)));
  }

  private String whyNotHeld(long index) {
    if (index > end().index()) {
      return "it ends at " + end();
    }
    Optional<Gap> gap = firstAfter(gaps(), index).filter(lost -> lost.from().index() < index);
    return gap.map(lost -> "it has a gap " + lost + ", and ").orElse("")
        + bases().stream()
            .filter(base -> base.index() > index)
            .findFirst()
            .map(base -> "the nearest later base is at " + base)
            .orElse("its next base is not complete yet");
  }

  /**
   * Returns an index that reflects every entry of this time or earlier, and no later one. If the
   * log's time was reset and passed it twice, that is the second time.
   *
   * @throws IllegalArgumentException if the archive cannot tell, with the reason
   */
  public long indexAt(long timeMs) throws IOException {
    return new ArchiveTimes(this).indexAt(timeMs);
  }

  /**
   * As {@link #indexAt}, for a time that a right clock showed. It also refuses if the voters'
   * clocks may have been wrong then.
   */
  public long indexAtMoment(long timeMs) throws IOException {
    return new ArchiveTimes(this).indexAtMoment(timeMs);
  }

  /** The spans of time in which the cluster found that its clocks may have been wrong. */
  public List<ClockDoubt> clockDoubts() {
    return new ArchivedClocks(this).doubts();
  }

  /** How much of the log's time the archiver's clock has confirmed. */
  public WitnessedTime witnessed() {
    return ArchiverClock.in(manifest);
  }

  boolean startsFileAt(long index) {
    return files().stream().anyMatch(file -> file.getStart().getIndex() == index);
  }

  String whyEndsAt(long index) {
    return gapAfter(index).map(gap -> "it has a gap " + gap).orElse("it ends at " + end());
  }

  IllegalArgumentException notHeld(String asked, String why) {
    return new IllegalArgumentException("the archive does not hold " + asked + ": " + why);
  }

  Cursor cursorAt(long index, long hash) {
    return new Cursor(clusterId(), historyId(), index, hash);
  }

  List<ChangeFile> files() {
    return manifest.getFilesList();
  }
}
