package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.archive.BlockWriter.Encoded;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.archive.wire.NextBase;
import quarry.meta.archive.wire.Witnessed;
import quarry.meta.client.Cursor;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.UnwatchedTime;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/**
 * Makes every change to an archive. Bytes are durable before the manifest names them, and deleted
 * only once it has stopped naming them, so a crash at any step leaves the archive whole. After a
 * failure it must be closed. For one thread; {@link #archive} may be called from any.
 */
final class ArchiveWriter implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger("archive");

  final ArchiveSink sink;
  private final LongSupplier monotonicMs;
  private volatile @Nullable Archive archive;

  /** When the manifest was read or last written, by the monotonic clock. */
  private long committedAtMs;

  private @Nullable Supplier<Witnessed> witnessed;

  ArchiveWriter(ArchiveSink sink, LongSupplier monotonicMs) {
    this.sink = sink;
    this.monotonicMs = monotonicMs;
    this.committedAtMs = monotonicMs.getAsLong();
    this.archive = sink.found().map(manifest -> new Archive(sink.store(), manifest)).orElse(null);
  }

  /** What is durable, or null if the archive has not been created. */
  @Nullable Archive archive() {
    return archive;
  }

  /** Every later manifest asks this at the last moment, since its block may have taken long. */
  void setWitnessed(Supplier<Witnessed> newest) {
    witnessed = newest;
  }

  private Manifest.Builder withWitnessed(Manifest.Builder manifest) {
    return witnessed == null ? manifest : manifest.setWitnessed(witnessed.get());
  }

  Archive create(Cursor identity, NextBase first, ArchiveOptions options) throws IOException {
    Manifest.Builder empty =
        Manifest.newBuilder()
            .setClusterId(identity.clusterId())
            .setHistoryId(identity.historyId())
            .setRetentionMs(ArchiveOptions.DEFAULT_RETENTION.toMillis())
            .setBaseIntervalMs(ArchiveOptions.DEFAULT_BASE_INTERVAL.toMillis())
            .setNextBase(first)
            .addFiles(emptyFile(Point.of(first.getAt())));
    noteOldReset(first, empty);
    Archive created = new Archive(sink.store(), options.applyTo(withWitnessed(empty)).build());
    sink.create(created.manifest);
    archive = created;
    committedAtMs = monotonicMs.getAsLong();
    return created;
  }

  /** Clears away what an earlier run left unfinished. */
  Archive resume(ArchiveOptions options) throws IOException {
    // A longer retention cannot bring back what has expired.
    Manifest.Builder next = edit();
    if (!current().firstMoment().equals(current().start())) {
      next.setExpiredBefore(current().firstMoment().index());
    }
    if (options.applyTo(next).getRetentionMs() < current().retention().toMillis()) {
      next.setNeedsRoom(true);
    }
    // Even if it is unchanged: a killed run may have renamed it without making that durable.
    Archive begun = commit(next, sink::resume);
    if (begun.manifest.getDroppedAtSteadyMs() == 0) {
      sink.deleteLeftovers(begun.manifest);
    }
    return begun;
  }

  /**
   * Adds the entries that follow the archive's end.
   *
   * @param completeAtMs by the wall clock: with these, it has every write from before this time
   */
  void append(ChangePage page, long completeAtMs) throws IOException {
    sink.requireWhole(current().files().getLast());
    append(current().files().size() - 1, page, completeAtMs);
  }

  /** Adds the entries that follow the start of a gap or the prologue, as far as it lacks them. */
  void fill(Gap gap, ChangePage page) throws IOException {
    if (gap.from().index() < current().start().index()) {
      commit(edit().addFiles(0, emptyFile(gap.from())).setExpiredBefore(gap.to().index()));
    }
    int place = current().files().size() - 1;
    while (current().files().get(place).getEnd().getIndex() != gap.from().index()) {
      place--;
    }
    append(place, Pages.through(page, gap.to()), current().manifest.getCompleteAtMs());
  }

  /**
   * Adds the entries after an index inside a gap, of which the page must have one. The log's hash
   * and time at that index are unknown until the entries before it come. Meanwhile the start has no
   * hash, and the time of the next entry.
   */
  void fillWithin(Gap gap, long afterIndex, ChangePage page) throws IOException {
    Point start = new Point(afterIndex, 0, page.getEntries(0).getTimeMs());
    long before =
        current().files().stream().filter(file -> file.getStart().getIndex() < afterIndex).count();
    commit(edit().addFiles((int) before, emptyFile(start)));
    fill(new Gap(start, gap.to()), page);
  }

  /**
   * Adds the entries that follow the file in this place. A search by time needs times that rise
   * within a file, so an entry of {@code reset-time} is the last of its file.
   */
  private void append(int firstPlace, ChangePage page, long completeAtMs) throws IOException {
    int place = firstPlace;
    ChangePage rest = page;
    while (true) {
      Manifest.Builder manifest = edit();
      Point start = Point.of(manifest.getFiles(place).getEnd());
      if (!sink.canGrow(manifest.getFiles(place))) {
        manifest.addFiles(++place, emptyFile(start));
      }
      ChangeFile file = manifest.getFiles(place);
      Point cut = nextCut(start, rest);
      ChangePage part =
          Pages.throughFirstReset(
              cut.index() > start.index() ? Pages.through(rest, cut) : rest, start.timeMs());
      long limit =
          current().gapAfter(start.index()).map(g -> g.to().index()).orElse(Long.MAX_VALUE);
      Encoded block =
          sink.unnamedFirstBlock(file)
              .filter(earlier -> earlier.page().getLastIndex() <= limit)
              .orElseGet(() -> Encoded.of(part, start));
      Point end = Pages.endOf(block.page(), start);
      String name = sink.write(file, block.bytes());
      noteDoubts(block.page(), manifest);
      manifest
          .getFilesBuilder(place)
          .setName(name)
          .setEnd(end.toStored())
          .setBytes(file.getBytes() + block.bytes().limit())
          .setChanges(file.getChanges() + Pages.countChanges(block.page()));
      completeStartAt(end, place + 1, manifest);
      boolean endsFile =
          Pages.endsWithReset(block.page(), start.timeMs()) || cut.index() == end.index();
      if (endsFile && !current().startsFileAt(end.index())) {
        manifest.addFiles(++place, emptyFile(end));
      }
      if (end.index() >= page.getLastIndex()) {
        commit(manifest.setCompleteAtMs(completeAtMs));
        return;
      }
      commit(manifest);
      rest = Pages.after(rest, end.index());
    }
  }

  private static void noteDoubts(ChangePage page, Manifest.Builder manifest) {
    for (ChangeEntry entry : page.getEntriesList()) {
      ByteString doubts = ClockDoubt.setBy(entry);
      if (doubts != null && entry.getIndex() > manifest.getDoubtsIndex()) {
        manifest.setDoubts(doubts).setDoubtsIndex(entry.getIndex());
        explainJumps(entry.getIndex(), manifest);
      }
    }
  }

  /** The cluster's doubts are now known as of this index. */
  private static Manifest.Builder explainJumps(long index, Manifest.Builder manifest) {
    return index >= manifest.getUnexplainedJumps().getLastIndex()
        ? manifest.clearUnexplainedJumps()
        : manifest;
  }

  void recordUnwatched(UnwatchedTime span) throws IOException {
    if (!span.encode().equals(current().manifest.getUnwatchedTime())) {
      commit(edit().setUnwatchedTime(span.encode()));
    }
  }

  /** Records the setting as of an index, unless a later value is known. */
  void recordDoubts(ByteString doubts, long index) throws IOException {
    if (index > current().manifest.getDoubtsIndex()) {
      commit(explainJumps(index, edit().setDoubts(doubts).setDoubtsIndex(index)));
    }
  }

  private static void noteOldReset(NextBase base, Manifest.Builder manifest) {
    if (base.hasOldReset() && !manifest.hasOldReset()) {
      manifest.setOldReset(base.getOldReset());
    }
  }

  /** Gives a start from {@link #fillWithin} its true time, once the file before has reached it. */
  private static void completeStartAt(Point reached, int place, Manifest.Builder manifest) {
    if (place < manifest.getFilesCount()) {
      ChangeFile.Builder next = manifest.getFilesBuilder(place);
      if (next.getStart().getIndex() == reached.index() && next.getStart().getHash() == 0) {
        next.setStart(reached.toStored());
        if (next.getBytes() == 0) {
          next.setEnd(reached.toStored());
        }
      }
    }
  }

  /**
   * Where a file must end, or the point itself. That is at each pin, and at the first entry after a
   * start from {@link #fillWithin}, since that entry may prove to be a reset of the time.
   */
  private Point nextCut(Point point, ChangePage page) {
    boolean isWithinGap =
        point.hash() == 0 && current().holes().stream().anyMatch(hole -> hole.to().equals(point));
    return Stream.concat(
            current().pins(),
            page.getEntriesList().stream().limit(isWithinGap ? 1 : 0).map(Point::of))
        .filter(at -> at.index() > point.index())
        .min(Comparator.comparingLong(Point::index))
        .orElse(point);
  }

  /**
   * Records the next base, so that a later run can go on with it. A file starts there, now or once
   * the changes get there, so nothing before a base is needed after it.
   */
  void beginBase(NextBase base) throws IOException {
    Manifest.Builder manifest = withNextBase(base);
    long index = base.getAt().getIndex();
    if (index == current().end().index() && !current().startsFileAt(index)) {
      manifest.addFiles(emptyFile(current().end()));
    }
    commit(manifest);
  }

  /** Records that the entries up to the next base are missing, and goes on from there. */
  Gap skipTo(NextBase base) throws IOException {
    Gap gap = new Gap(current().end(), Point.of(base.getAt()));
    if (gap.to().index() <= gap.from().index()) {
      throw new IllegalStateException("a gap cannot go " + gap);
    }
    commit(withNextBase(base).addFiles(emptyFile(gap.to())));
    return gap;
  }

  /** Keeps the pin whose place it takes, for {@link EarlierPins}. */
  private Manifest.Builder withNextBase(NextBase base) {
    NextBase earlier = current().manifest.getNextBase();
    Manifest.Builder manifest = edit().setNextBase(base);
    noteOldReset(base, manifest);
    if (base.hasOldReset()) {
      explainJumps(base.getAt().getIndex(), manifest);
    }
    long index = earlier.getAt().getIndex();
    if (!earlier.getToken().isEmpty()
        && index < base.getAt().getIndex()
        && current().wantsBaseAt(index)) {
      manifest.addEarlierBases(earlier);
    }
    return manifest;
  }

  void giveUp(NextBase earlier) throws IOException {
    commit(edit().removeEarlierBases(current().manifest.getEarlierBasesList().indexOf(earlier)));
  }

  /** Takes in {@link ArchiveFolder#nextBase}, once the changes have reached it. */
  void addBase(BaseFile base) throws IOException {
    // 0 marks a base that release 0.2.0 added.
    long steadyMs = Math.max(1, steadyMs(monotonicMs.getAsLong()));
    long index = base.getAt().getIndex();
    int place = (int) current().bases().stream().filter(other -> other.index() < index).count();
    commit(
        edit().clearNextBase().addBases(place, base.toBuilder().setAddedAtSteadyMs(steadyMs)),
        manifest -> sink.commitBase(base, manifest));
  }

  /**
   * Drops what is not needed to give the moments within the retention. Its files are deleted a base
   * interval later, since a copy or an export may have begun with a manifest that names them.
   */
  void deleteExpired(long nowMs) throws IOException {
    boolean needsRoom = current().manifest.getNeedsRoom();
    if (needsRoom || current().manifest.getDroppedAtSteadyMs() == 0) {
      dropExpired(nowMs);
    }
    long droppedAtMs = current().manifest.getDroppedAtSteadyMs();
    long keptMs = steadyMs(monotonicMs.getAsLong()) - droppedAtMs;
    if (droppedAtMs != 0 && (needsRoom || keptMs >= current().baseInterval().toMillis())) {
      sink.deleteLeftovers(current().manifest);
      commit(edit().clearDroppedAtSteadyMs().clearNeedsRoom());
      dropExpired(nowMs);
    } else if (needsRoom) {
      commit(edit().clearNeedsRoom());
    }
  }

  private void dropExpired(long nowMs) throws IOException {
    List<Point> bases = current().bases();
    int oldest = Retention.oldestBaseNeeded(current(), nowMs);
    // The log's first entries go with the first base, since each drop holds back the next.
    boolean keepsFirstEntries =
        current().start().index() == 0 && !current().manifest.getNeedsRoom();
    if (oldest < 0 || (oldest == 0 && keepsFirstEntries)) {
      return;
    }
    Manifest.Builder manifest = edit().setExpiredBefore(bases.get(oldest).index());
    for (int i = 0; i < oldest; i++) {
      manifest.removeBases(0);
    }
    while (manifest.getFilesCount() > 1
        && manifest.getFiles(1).getStart().getIndex() <= bases.get(oldest).index()) {
      manifest.removeFiles(0);
    }
    if (oldest > 0 || manifest.getFilesCount() < current().files().size()) {
      LOG.info("Dropping the history before {}, which is past the retention", bases.get(oldest));
      commit(manifest.setDroppedAtSteadyMs(steadyMs(monotonicMs.getAsLong())));
    }
  }

  private static ChangeFile emptyFile(Point at) {
    return ChangeFile.newBuilder().setStart(at.toStored()).setEnd(at.toStored()).build();
  }

  Archive current() {
    return Objects.requireNonNull(archive);
  }

  private Manifest.Builder edit() {
    return current().manifest.toBuilder();
  }

  private Archive commit(Manifest.Builder next) throws IOException {
    return commit(next, sink::commit);
  }

  private Archive commit(Manifest.Builder next, IOConsumer<Manifest> step) throws IOException {
    long nowMs = monotonicMs.getAsLong();
    Archive committed =
        new Archive(sink.store(), withWitnessed(next).setSteadyMs(steadyMs(nowMs)).build());
    step.accept(committed.manifest);
    archive = committed;
    committedAtMs = nowMs;
    return committed;
  }

  private long steadyMs(long nowMs) {
    return Retention.steadyMs(current()) + nowMs - committedAtMs;
  }

  @Override
  public void close() throws IOException {
    sink.close();
  }
}
