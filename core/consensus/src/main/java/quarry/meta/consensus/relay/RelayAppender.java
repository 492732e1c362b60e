package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Feed;
import quarry.meta.consensus.wire.Position;

/**
 * Puts relayed entries into the log. An entry is held in memory until it, or a later one, is named
 * as committed by the parent or by a check, so the log never needs truncating.
 */
final class RelayAppender {
  /** Nothing waits for these syncs. They keep what a crash loses, and each sync, small. */
  private static final int SYNC_EVERY_BATCHES = 32;

  /** The smallest heap has room for one such entry, beside two copies of its rows. */
  static final int HEAVY_BYTES = 2 << 20;

  /** A node that is further behind reads from its disk, and must not fall behind its parent's. */
  private static final int NEAR_ENTRIES = 64;

  /** An entry may never be committed, and the one that replaces it needs the parent's window. */
  private static final long COMMIT_WAIT_NANOS = SECONDS.toNanos(1);

  private final TreeNode node;
  private final Log log;
  private final LocalProgress progress;
  private final long batchBytes;

  /** Chained to the log's last entry, and not known to be committed. */
  private final List<Entry> held = new ArrayList<>();

  private long committedIndex;
  private long heavyIndex;
  private long heavyHeldNanos;
  private long appendedBytes;
  private long syncedBytes;
  private boolean syncing;

  /** After a power cut, the log's newest membership may be the only way to find the voters. */
  private boolean hasUnsyncedMembership;

  RelayAppender(TreeNode node) {
    this.node = node;
    this.log = node.log();
    this.progress = node.progress();
    this.batchBytes = node.settings().batchBytes();
  }

  /** Returns false if an entry does not follow those before it, and so the feed must restart. */
  boolean hold(Feed feed) {
    List<Entry> entries = feed.getEntriesList();
    long lastIndex = log.last().getIndex();
    // Every file of a spool must name its membership, since the checkpoint may never arrive.
    if (feed.hasMembership()
        && progress.needsCheckpoint()
        && !entries.isEmpty()
        && HashChain.follows(log.last(), entries.getFirst())) {
      log.noteMembership(lastIndex, feed.getMembership());
    }
    for (Entry entry : entries) {
      long place = entry.getIndex() - lastIndex - 1;
      if (place > held.size() || (place >= 0 && !holdAt((int) place, entry))) {
        return false;
      }
    }
    return true;
  }

  /** Takes word that an entry is committed, which means nothing unless that very entry is here. */
  void commit(Position commit) {
    long count = commit.getIndex() - log.last().getIndex();
    if (count > 0
        && count <= held.size()
        && held.get((int) count - 1).getHash() == commit.getHash()) {
      List<Entry> committed = held.subList(0, (int) count);
      for (Entry entry : committed) {
        log.append(entry);
        appendedBytes += entry.getSerializedSize();
        heavyIndex = isHeavy(entry) ? entry.getIndex() : heavyIndex;
        hasUnsyncedMembership |= entry.getKind() == Entry.Kind.MEMBERSHIP;
      }
      committed.clear();
      syncIfDue();
    }
    if (commit.getIndex() > committedIndex && HashChain.holds(log, commit)) {
      committedIndex = commit.getIndex();
    }
  }

  /** The newest entry in the log that has been named as committed, or else the log's base. */
  long committedIndex() {
    return Math.clamp(committedIndex, log.base().getIndex(), log.last().getIndex());
  }

  /** Whether a heavy entry, which is committed, is about to be applied. No more should come. */
  boolean isDigesting() {
    long ahead = Math.min(heavyIndex, committedIndex()) - progress.appliedIndex();
    return ahead > 0 && ahead <= NEAR_ENTRIES && !progress.needsCheckpoint();
  }

  /**
   * Whether a heavy entry is held and will probably be committed. The next should wait for it,
   * which costs nothing for as long as the parent has committed no more than this node has.
   */
  boolean awaitsHeavyCommit(long parentsCommitIndex, long now) {
    return !held.isEmpty()
        && isHeavy(held.getLast())
        && (parentsCommitIndex <= log.last().getIndex()
            || now - heavyHeldNanos < COMMIT_WAIT_NANOS);
  }

  /** The log has been changed by someone else, so held entries may no longer follow it. */
  void forget() {
    held.clear();
  }

  private boolean holdAt(int place, Entry entry) {
    if (place < held.size() && held.get(place).getHash() == entry.getHash()) {
      return true;
    }
    if (!HashChain.follows(
        place == 0 ? log.last() : HashChain.positionOf(held.get(place - 1)), entry)) {
      return false;
    }
    held.subList(place, held.size()).clear();
    held.add(entry);
    if (isHeavy(entry)) {
      heavyHeldNanos = node.now();
    }
    return true;
  }

  private static boolean isHeavy(Entry entry) {
    return entry.getSerializedSize() > HEAVY_BYTES;
  }

  private void syncIfDue() {
    // A crash that cut a spool short of the others' logs would make its checkpoint useless.
    int batches = progress.needsCheckpoint() ? 1 : SYNC_EVERY_BATCHES;
    boolean isDue = hasUnsyncedMembership || appendedBytes - syncedBytes >= batches * batchBytes;
    if (isDue && !syncing) {
      hasUnsyncedMembership = false;
      long covered = appendedBytes;
      syncing = true;
      log.sync(
          () -> {
            syncing = false;
            syncedBytes = covered;
            syncIfDue();
          });
    }
  }
}
