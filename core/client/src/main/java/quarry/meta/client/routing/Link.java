package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import quarry.meta.protocol.wire.Discover;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * One connection, from opening to closing; never reused. While it owes replies or is full, and says
 * nothing, it is pinged, which tells a node that is waiting for the cluster from one that is paused
 * or cut off.
 */
final class Link implements Network.Events {
  /** Learns what happens on links. */
  interface Observer {
    void onOpen(Link link, String clusterId);

    void onReply(Link link, long id, Reply reply);

    void onClosed(Link link, String reason);

    void onDenied(Link link, String reason);

    /** Whether no call of this client has been answered yet, but for directories. */
    boolean isNewClient();

    boolean hasWaitingWrite();
  }

  /** Reads and writes have moved elsewhere long before, so this can outlast a bad pause. */
  private static final long DEAD_AFTER_NANOS = MILLISECONDS.toNanos(3000);

  /** As long as a node waits. A fleet that kept abandoning its handshakes would finish none. */
  private static final long SLOW_GREETING_NANOS = MILLISECONDS.toNanos(10_000);

  /**
   * A node whose machine has answered may be busy with a fleet's handshakes, and dialling others
   * would add to them. So a new client gives it this much longer, though it may only be paused.
   */
  private static final long QUEUED_NANOS = MILLISECONDS.toNanos(4000);

  /** No attempt has this id, so an answer to it is only a sign of life. */
  static final long UNHEEDED_ID = 0;

  static final String TIMED_OUT = "no answer for ";

  private static final Request PING =
      Request.newBuilder().setDiscover(Discover.newBuilder().setPing(true)).build();

  final Remote remote;
  private final Observer observer;
  private final Network.Connection connection;
  private String nodeId = "";
  private long historyId;

  /** As of the greeting, or the greatest number once that no longer matters. */
  private int votersAdded = Integer.MAX_VALUE;

  private boolean open;
  private boolean closed;
  private boolean queued;
  private int owed;
  private long quietSince;

  /** Whether a greeting or a ping, sent at {@link #probedAt}, is unanswered. */
  private boolean probing = true;

  private long probedAt;

  /** Whether part of a reply has come since the last poll. A ping's answer waits behind it. */
  private boolean arriving;

  Link(Remote remote, Network network, Observer observer, long now) {
    this.remote = remote;
    this.observer = observer;
    this.probedAt = now;
    this.connection = network.open(remote.address, this);
  }

  boolean isOpen() {
    return open;
  }

  /** Whether a machine is known to have taken the connection. */
  boolean isReached() {
    return open || queued;
  }

  /** Who answered the greeting. */
  String nodeId() {
    return nodeId;
  }

  /**
   * Whether the node greeted without a promotion that is known to be committed. It may be an image
   * of a smaller cluster. A link that has passed stays good when the cluster grows later, but a new
   * client may have met the image first.
   */
  boolean isOutgrown(Discovery known) {
    if (votersAdded < known.topologies.votersAddedIn(historyId)) {
      return true;
    }
    if (!observer.isNewClient()) {
      votersAdded = Integer.MAX_VALUE;
    }
    return false;
  }

  @Override
  public boolean hasWrite() {
    return observer.hasWaitingWrite();
  }

  boolean isFull() {
    return connection.isFull();
  }

  boolean owesReplies() {
    return owed > 0;
  }

  void send(Attempt attempt) {
    if (owed++ == 0) {
      quietSince = attempt.sentAt;
    }
    connection.sendWithin(remote.gatherNanos(attempt.call), attempt.id, attempt.call.request);
  }

  void sendUnheeded(Request request) {
    connection.send(UNHEEDED_ID, request);
  }

  /** An attempt was answered or given up. */
  void settle() {
    owed--;
  }

  void heard(long now) {
    quietSince = now;
    probing = false;
    remote.onHeard(now);
  }

  long sinceProbeNanos(long now) {
    return now - probedAt;
  }

  /** How long a greeting or ping has gone unanswered. */
  long silenceNanos(long now) {
    long excusedNanos = queued && !open && observer.isNewClient() ? QUEUED_NANOS : 0;
    return probing && !closed ? Math.max(0, now - probedAt - excusedNanos) : 0;
  }

  void poll(long now, long pingAfterNanos) {
    if (arriving) {
      arriving = false;
      heard(now);
    }
    // A node that has been cut off or has moved is found sooner by a new dial.
    boolean isPatient = !open && (queued || !remote.hasBeenOpen());
    long limit = isPatient ? SLOW_GREETING_NANOS : DEAD_AFTER_NANOS;
    if (silenceNanos(now) > limit) {
      close(TIMED_OUT + limit / 1_000_000 + " ms");
    } else if (!probing && (owed > 0 || isFull()) && now - quietSince > pingAfterNanos) {
      probing = true;
      probedAt = now;
      sendUnheeded(PING);
    }
  }

  /** Whether a greeting or a ping is unanswered. */
  boolean isAwaited() {
    return probing;
  }

  void close(String reason) {
    if (!closed) {
      connection.close();
      onClosed(reason);
    }
  }

  /** As of the greeting, or 0 if that named none. */
  long historyId() {
    return historyId;
  }

  @Override
  public void onGrowth(long historyId, int votersAdded) {
    this.historyId = historyId;
    this.votersAdded = votersAdded;
  }

  @Override
  public void onOpen(String clusterId, String nodeId) {
    if (!closed) {
      this.nodeId = nodeId;
      open = true;
      observer.onOpen(this, clusterId);
    }
  }

  @Override
  public void onReply(long id, Reply reply) {
    if (reply.getDirectoryVersion() != 0) {
      remote.directoryVersion = reply.getDirectoryVersion();
    }
    if (open) {
      observer.onReply(this, id, reply);
    }
  }

  @Override
  public void onArriving() {
    arriving = open;
  }

  @Override
  public void onQueued() {
    queued = true;
  }

  @Override
  public void onDenied(String reason) {
    if (!closed) {
      observer.onDenied(this, reason);
    }
  }

  @Override
  public void onClosed(String reason) {
    if (!closed) {
      closed = true;
      open = false;
      observer.onClosed(this, reason);
    }
  }
}
