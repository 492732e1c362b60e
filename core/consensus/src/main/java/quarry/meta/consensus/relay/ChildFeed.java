package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Feed;
import quarry.meta.consensus.wire.FeedRefusal;
import quarry.meta.consensus.wire.Follow;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.RelayMessage;

/**
 * One subscription, at the parent: a cursor into the log and a window. Nothing is queued for the
 * child, so a slow one is simply served from the disk, later.
 */
final class ChildFeed {
  /** Unacknowledged batches while entries come from memory. */
  private static final int LIVE_WINDOW_BATCHES = 8;

  /** Smaller for a backlog, which would otherwise fill the link that the siblings' checks use. */
  private static final int BACKLOG_WINDOW_BATCHES = 3;

  /** How far past its commit index a voter sends, which bounds what the child holds in memory. */
  private static final int MAX_UNCOMMITTED_ENTRIES = 256;

  /** Counted for every message, so that the loss of one without entries shows too. */
  private static final int MESSAGE_OVERHEAD_BYTES = 32;

  private final TreeNode node;
  private final Peer child;
  private final long subscription;
  private final LongConsumer onSent;
  private final FeedPacer pacer;
  private final HeavyFeeds<ChildFeed> heavyFeeds;

  /** Where the child subscribed, or the newest committed entry sent since. */
  private Position anchor;

  /** The last entry sent. Beyond the anchor it may be uncommitted, and so may be truncated. */
  private Position sent;

  private long sentBytes;
  private long receivedBytes;
  private boolean fetching;
  private boolean hasSentEntries;

  /** Whether its last attempt to send ended in the line of {@link HeavyFeeds}. */
  private boolean awaitsTurn;

  /** What had been sent once the last heavy entry had. */
  private long heavyEndBytes;

  /**
   * A child may always have as many bytes as the log grows by, so it never falls further behind.
   * Working off a backlog takes what the link has to spare.
   */
  private long creditBytes;

  private long creditedIndex;
  private boolean heldBack;

  ChildFeed(
      TreeNode node,
      Peer child,
      long subscription,
      Follow first,
      HeavyFeeds<ChildFeed> heavyFeeds,
      LongConsumer onSent) {
    this.heavyFeeds = heavyFeeds;
    this.node = node;
    this.child = child;
    this.subscription = subscription;
    this.onSent = onSent;
    long paceNanos = MICROSECONDS.toNanos(Integer.toUnsignedLong(first.getPaceMicros()));
    this.pacer = new FeedPacer(paceNanos, node.now());
    this.anchor = first.getLast();
    this.sent = anchor;
    this.sentBytes = first.getReceivedBytes();
    this.receivedBytes = sentBytes;
    this.creditBytes = node.settings().batchBytes();
    this.creditedIndex = node.log().last().getIndex();
  }

  /** Why entries after a position cannot be sent, or null if they can, now or once they arrive. */
  static FeedRefusal.@Nullable Reason obstacle(TreeNode node, Position last) {
    if (last.getIndex() < node.log().base().getIndex()) {
      return FeedRefusal.Reason.BEHIND;
    }
    boolean committed = last.getIndex() <= node.progress().commitIndex();
    return committed && !HashChain.holds(node.log(), last) ? FeedRefusal.Reason.DIVERGED : null;
  }

  long subscription() {
    return subscription;
  }

  long sentBytes() {
    return sentBytes;
  }

  void acknowledge(long bytes) {
    receivedBytes = Math.max(receivedBytes, Math.min(bytes, sentBytes));
  }

  /** The child's reads are waiting for an index. */
  void need(long index) {
    pacer.need(index);
  }

  /** The child will check again after this long, or with zero, wants entries as they come. */
  void onTick(long tickNanos) {
    pacer.onTick(tickNanos, node.now());
  }

  /** When entries that are being held back are due. */
  long deadline() {
    long due = pacer.deadline(node.progress().commitIndex());
    return heldBack ? Math.min(due, node.backgroundRate().freeAtNanos()) : due;
  }

  /** Sends what the window allows. Returns why the feed cannot go on, or null. */
  FeedRefusal.@Nullable Reason pump(long now) {
    Log log = node.log();
    long commitIndex = node.progress().commitIndex();
    long limit =
        pacer.isHolding(now)
            ? pacer.release(now, commitIndex)
            : Math.min(log.last().getIndex(), commitIndex + MAX_UNCOMMITTED_ENTRIES);
    if (!HashChain.holds(log, sent)) {
      sent = anchor;
      if (!HashChain.holds(log, anchor)) {
        return obstacle(node, anchor);
      }
    }
    int batchBytes = node.settings().batchBytes();
    heldBack = false;
    awaitsTurn = false;
    while (!fetching
        && sent.getIndex() < limit
        && hasRoom(LIVE_WINDOW_BATCHES)
        && !holdsTooMuch(commitIndex)) {
      earn(limit);
      if (creditBytes <= 0 && hasBacklog(limit) && !node.backgroundRate().allows(now)) {
        heldBack = true;
        break;
      }
      List<Entry> entries = log.recent(sent.getIndex() + 1, limit, batchBytes);
      if ((entries == null && !hasRoom(BACKLOG_WINDOW_BATCHES)) || !takeTurn(entries, now)) {
        break;
      } else if (entries != null) {
        send(entries);
      } else {
        fetching = true;
        log.fetch(sent.getIndex() + 1, limit, batchBytes, this::onFetched);
      }
    }
    // While more entries are on their way, news of a commit rides with them.
    if (anchor.getIndex() < sent.getIndex() && sent.getIndex() <= commitIndex) {
      send(List.of());
    }
    return null;
  }

  /** Whether a heavy entry may be on its way to the child. */
  boolean mayCarryHeavy() {
    return fetching || receivedBytes < heavyEndBytes;
  }

  boolean awaitsTurn() {
    return awaitsTurn;
  }

  /** Returns whether the next entries may go, given them if they are in memory. */
  private boolean takeTurn(@Nullable List<Entry> recent, long now) {
    long bytes =
        recent == null
            ? node.log().bytesUpTo(sent.getIndex() + 1) - node.log().bytesUpTo(sent.getIndex())
            : recent.getFirst().getSerializedSize();
    awaitsTurn =
        bytes > RelayAppender.HEAVY_BYTES && !heavyFeeds.tryTake(this, recent == null, now);
    return !awaitsTurn;
  }

  /** Whether the child holds so many uncommitted bytes that it must first hear of a commit. */
  private boolean holdsTooMuch(long commitIndex) {
    Log log = node.log();
    return sent.getIndex() > commitIndex
        && log.bytesUpTo(sent.getIndex()) - log.bytesUpTo(commitIndex) > RelayAppender.HEAVY_BYTES;
  }

  private void earn(long limit) {
    if (creditBytes <= 0 && limit > creditedIndex) {
      Log log = node.log();
      long grown = log.bytesUpTo(limit) - log.bytesUpTo(creditedIndex);
      long most = (long) LIVE_WINDOW_BATCHES * node.settings().batchBytes();
      creditBytes = Math.min(most, creditBytes + grown);
      creditedIndex = limit;
    }
  }

  private boolean hasBacklog(long limit) {
    Log log = node.log();
    return log.bytesUpTo(limit) - log.bytesUpTo(sent.getIndex()) > node.settings().batchBytes();
  }

  private void pay(long bytes) {
    if (creditBytes > 0) {
      creditBytes -= bytes;
    } else {
      node.backgroundRate().spend(bytes, node.now());
    }
  }

  private boolean hasRoom(int batches) {
    return sentBytes - receivedBytes < (long) batches * node.settings().batchBytes();
  }

  private void onFetched(List<Entry> entries) {
    fetching = false;
    if (!entries.isEmpty()
        && entries.getFirst().getIndex() == sent.getIndex() + 1
        && HashChain.holds(node.log(), sent)
        && HashChain.holds(node.log(), HashChain.positionOf(entries.getLast()))) {
      send(entries);
    }
  }

  private void send(List<Entry> entries) {
    long bytes = MESSAGE_OVERHEAD_BYTES;
    for (Entry entry : entries) {
      bytes += entry.getSerializedSize();
    }
    Membership inForce = hasSentEntries ? null : node.log().membershipAt(sent.getIndex());
    if (!entries.isEmpty()) {
      hasSentEntries = true;
      sent = HashChain.positionOf(entries.getLast());
      pay(bytes - MESSAGE_OVERHEAD_BYTES);
    }
    Feed.Builder feed =
        Feed.newBuilder()
            .addAllEntries(entries)
            .setSentBytesBefore(sentBytes)
            .setSentBytes(sentBytes + bytes);
    if (inForce != null) {
      feed.setMembership(inForce);
    }
    long committed = Math.min(node.progress().commitIndex(), sent.getIndex());
    if (committed > anchor.getIndex() && committed >= node.log().base().getIndex()) {
      anchor = node.log().positionAt(committed);
      feed.setCommit(anchor);
    }
    sentBytes += bytes;
    heavyEndBytes = bytes > RelayAppender.HEAVY_BYTES ? sentBytes : heavyEndBytes;
    onSent.accept(bytes);
    node.send(child, subscription, RelayMessage.newBuilder().setFeed(feed));
  }
}
