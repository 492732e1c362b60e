package quarry.meta.archive;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.sort.Background;

/**
 * Keeps asking for the entries that an archive lacks, since a node that has them may return. It
 * takes any proved part of a gap, as the rest may be on a node that returns after this one has
 * dropped its part. It also asks for those before the archive was begun, which prove a cluster's
 * first period. It asks on another thread, as each question waits for the nodes that are down. For
 * one thread.
 */
final class GapFiller {
  private static final Logger LOG = LoggerFactory.getLogger("archive");

  private static final long RETRY_MS = 5_000;

  /** Each question goes to every node. */
  static final long LONGEST_RETRY_MS = 60_000;

  /** The first entries leave free this many times what they take, for what must be archived. */
  private static final int SPARE_ROOM = 3;

  /**
   * Asks for the entries of a gap after an index.
   *
   * @param otherwiseAfter where to ask next if no node has them, or 0 for where the nodes say
   */
  private record Question(
      Gap gap, long after, long otherwiseAfter, CompletableFuture<ChangePage> page) {}

  interface Room {
    long freeBytes() throws IOException;
  }

  private final ArchiveWriter writer;
  private final Room room;
  private final ProvedChanges changes;
  private final Executor thread;
  private final Backoff retry;
  private @Nullable Question question;

  /** A round goes from the newest gap to the oldest. Those that end here or later are done. */
  private long askedDownTo = Long.MAX_VALUE;

  /**
   * Most archives are begun when no node has the first entry any more, so one no is enough, unless
   * only those entries lead to the first moments.
   */
  private boolean isPrologueGone;

  private boolean isPrologueTooLarge;

  GapFiller(ArchiveWriter writer, LogSource source, Executor thread, LongSupplier monotonicMs) {
    this(writer, source, thread, monotonicMs, writer.sink::freeBytes);
  }

  GapFiller(
      ArchiveWriter writer,
      LogSource source,
      Executor thread,
      LongSupplier monotonicMs,
      Room room) {
    this.writer = writer;
    this.room = room;
    this.changes = new ProvedChanges(source);
    this.thread = thread;
    this.retry = new Backoff(RETRY_MS, LONGEST_RETRY_MS, monotonicMs);
  }

  /** Starts again with the newest gap, and with short waits. */
  void onNewGap() {
    retry.reset();
    askedDownTo = Long.MAX_VALUE;
  }

  /** Returns whether it added entries. */
  boolean step() throws IOException {
    askIfDue();
    if (question == null || !question.page.isDone()) {
      return false;
    }
    Question asked = question;
    Gap gap = asked.gap;
    question = null;
    Optional<ChangePage> page = answerTo(asked);
    if (question != null) {
      return false;
    }
    // Retention may have dropped it meanwhile.
    if (page.isEmpty() || !wanted().contains(gap)) {
      askedDownTo = gap.to().index();
      return false;
    }
    if (isPrologue(gap) && !hasRoomFor(gap, page.get())) {
      LOG.warn(
          "Leaving out the log's first entries after {}: the disk has little room", gap.from());
      isPrologueTooLarge = true;
      return false;
    }
    if (asked.after == gap.from().index()) {
      writer.fill(gap, page.get());
    } else {
      LOG.info("A node has entries after index {}, within the gap {}", asked.after, gap);
      writer.fillWithin(gap, asked.after, page.get());
    }
    if (writer.current().reachFrom(gap.from().index()) >= gap.to().index()) {
      LOG.info(
          isPrologue(gap)
              ? "Added the log's first entries, up to {}"
              : "A node still had the entries up to {}, and that gap is filled",
          gap.to());
    }
    retry.reset();
    askIfDue();
    return true;
  }

  private boolean hasRoomFor(Gap prologue, ChangePage page) throws IOException {
    long taken =
        writer.current().files().stream()
            .filter(file -> file.getStart().getIndex() < prologue.to().index())
            .mapToLong(ChangeFile::getBytes)
            .sum();
    long wanted = Pages.through(page, prologue.to()).getSerializedSize();
    return room.freeBytes() - wanted >= SPARE_ROOM * (taken + wanted);
  }

  private void askIfDue() {
    if (question != null || !retry.isDue()) {
      return;
    }
    Optional<Gap> next =
        wanted().reversed().stream().filter(gap -> gap.to().index() < askedDownTo).findFirst();
    if (next.isEmpty()) {
      askedDownTo = Long.MAX_VALUE;
      retry.failed();
      return;
    }
    ask(next.get(), next.get().from().index(), 0);
  }

  private void ask(Gap gap, long after, long otherwiseAfter) {
    if (after >= gap.to().index()) {
      return;
    }
    // The second helps if the first has no hash, or is an election, which pages leave out.
    writer.current().files().stream()
        .map(file -> Point.of(file.getStart()))
        .filter(start -> start.index() >= gap.to().index())
        .limit(2)
        .forEach(changes::trust);
    Cursor cursor =
        writer.current().cursorAt(after, after == gap.from().index() ? gap.from().hash() : 0);
    question =
        new Question(
            gap,
            after,
            otherwiseAfter,
            CompletableFuture.supplyAsync(() -> changes.after(cursor, true).value(), thread));
  }

  /** In log order. */
  private List<Gap> wanted() {
    Archive archive = writer.current();
    return Stream.concat(archive.prologue().stream(), archive.holes().stream())
        .filter(gap -> !isPrologue(gap) || wantsPrologue(archive))
        .toList();
  }

  private boolean wantsPrologue(Archive archive) {
    return !isPrologueTooLarge && (!isPrologueGone || archive.lacksFirstBase());
  }

  private boolean isPrologue(Gap gap) {
    return gap.to().index() <= writer.current().firstMoment().index();
  }

  /**
   * Gives a page that the archive can take, or may ask further on in the gap. The archiver's own
   * reads report whatever is wrong with the cluster or the credential.
   */
  private Optional<ChangePage> answerTo(Question asked) throws IOException {
    try {
      ChangePage page = Background.await(asked.page);
      if (page.getLastIndex() <= asked.after) {
        return Optional.empty();
      } else if (asked.after == asked.gap.from().index()
          || Pages.through(page, asked.gap.to()).getEntriesCount() > 0) {
        return Optional.of(page);
      }
      // It covers only elections, which tell no time at which a file could start.
      askFurther(asked, page.getLastIndex());
    } catch (QuarryException e) {
      if (e.code() == ErrorCode.CURSOR_COMPACTED && isPrologue(asked.gap)) {
        isPrologueGone = true;
      } else if (e.code() == ErrorCode.CURSOR_COMPACTED) {
        askFurther(asked, e.logResumesAfter());
      }
    }
    return Optional.empty();
  }

  /**
   * A log may be trimmed faster than a question waits for a node that is down. So once an index
   * that the nodes told has given nothing, it first asks halfway from the next to the gap's end.
   */
  private void askFurther(Question asked, long told) {
    Gap gap = asked.gap;
    if (asked.otherwiseAfter != 0) {
      ask(gap, asked.otherwiseAfter, 0);
    } else if (told > asked.after && asked.after == gap.from().index()) {
      ask(gap, told, 0);
    } else if (told > asked.after) {
      ask(gap, Math.floorDiv(told + gap.to().index(), 2), told);
    }
  }
}
