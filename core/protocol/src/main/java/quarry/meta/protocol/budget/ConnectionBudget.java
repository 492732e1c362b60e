package quarry.meta.protocol.budget;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * One connection's part of the {@link Budget}. For the connection's thread. Whatever was taken must
 * be given back when it is freed, even after {@link #onClosed}.
 */
public final class ConnectionBudget {
  public static final String TOO_MANY_CONNECTIONS = "this node has too many connections";

  private static final Reply NO_ROOM =
      Replies.overloaded("this node's memory for requests and replies is in use");

  /** The connection's surroundings. No method may call back before it has returned. */
  public interface Host {
    /** Runs a task on the connection's thread. Called on any thread. */
    void execute(Runnable task);

    /** Runs a task on the connection's thread after {@link BudgetLimits#TICK_MS}. */
    void afterTick(Runnable task);

    /** How many of the bytes that were handed to the socket it has yet to take. */
    long unsentBytes();

    /** Closes the connection. Called on any thread. */
    void close();
  }

  public final Account requests;
  public final Account replies;
  public final Account anonymous;

  final String address;

  /** Written only by the {@link ConnectionTable}, under its lock. */
  volatile boolean isClient;

  private final Budget node;
  private final Host host;
  private final Reservations reservations;
  private final Transfers incoming = new Transfers();
  private final Transfers outgoing = new Transfers();
  private final Set<StreamTransfer> streams = new HashSet<>(0);
  private long receivedBytes;
  private long handedOverBytes;
  private long unsentAtTick;
  private BooleanSupplier isRevoked = () -> false;
  private String credential = "";
  private volatile int clientTicks;
  private boolean hasWritten;
  private boolean ticking;
  private volatile boolean closed;

  ConnectionBudget(Budget node, String address, Host host) {
    this.node = node;
    this.address = address;
    this.host = host;
    this.requests = new Account(node.requests, this::credential);
    this.replies = new Account(node.replies, this::credential);
    this.anonymous = new Account(node.anonymous, () -> "");
    this.reservations =
        new Reservations(node.replies, replies, this::credential, () -> host.execute(this::grant));
  }

  /** As the next, for a connection that is closed when its credential is revoked. */
  public boolean admitClient(String credential) {
    return admitClient(credential, /* hasWrite= */ false, () -> false);
  }

  /**
   * The caller has shown a credential. Returns false if it must be refused, and closed.
   *
   * @param credential its key id, which is the same on every port
   * @param hasWrite whether it comes to write, and so may take a reader's place
   * @param isRevoked may be asked on any thread
   */
  public boolean admitClient(String credential, boolean hasWrite, BooleanSupplier isRevoked) {
    this.credential = credential;
    if (!isClient) {
      this.isRevoked = isRevoked;
      if (!counted(node.table.promoteToClient(this, credential, address, hasWrite))) {
        return false;
      }
    }
    if (isNewcomer()) {
      keepTicking();
    }
    return true;
  }

  /** As {@link #admitClient}, but a few of these get in however many clients there are. */
  public boolean admitAdmin(String credential) {
    node.table.promoteToAdmin(this);
    return admitClient(credential);
  }

  /** It has sent a write, so that readers no longer displace it. */
  public void onWrite() {
    if (!hasWritten) {
      hasWritten = true;
      node.table.onFirstWrite(this);
    }
  }

  public String credential() {
    return credential;
  }

  /** Whether it has a client's place. */
  public boolean isClient() {
    return isClient;
  }

  /** Whether the credential that got it that place has been revoked. */
  boolean isRevoked() {
    return isRevoked.getAsBoolean();
  }

  /** Any thread may call it. */
  boolean isNewcomer() {
    return clientTicks < BudgetLimits.NEWCOMER_TICKS;
  }

  /** The caller has shown that it is a node. Its messages are bounded by their senders' windows. */
  public boolean admitPeer() {
    return counted(node.table.promoteToPeer(this));
  }

  /** Whether part of a request is here, and the rest is awaited. Say no after each whole one. */
  public void setReceiving(boolean receiving) {
    if (receiving && incoming.isIdle()) {
      incoming.begin();
      keepTicking();
    } else if (!receiving && !incoming.isIdle()) {
      incoming.finish();
    }
  }

  public void onReceived(long bytes) {
    receivedBytes += bytes;
  }

  /** A reply of this length, paid for from an account, has been handed to the socket. */
  public void beginSending(long bytes) {
    handedOverBytes += bytes;
    outgoing.begin();
    keepTicking();
  }

  /** So has a further piece of it. */
  public void onHandedOver(long bytes) {
    handedOverBytes += bytes;
  }

  /** The socket has taken or dropped it. Gives back what was paid. */
  public void finishSending(Account account, long bytes) {
    outgoing.finish();
    onSentAtOnce(account, bytes);
  }

  /**
   * Starts to time a body that shares the connection with others, and may be overtaken by them.
   *
   * @param abort ends its stream, if it takes too long
   */
  public StreamTransfer beginStreamTransfer(Runnable abort) {
    StreamTransfer transfer = new StreamTransfer(streams, abort);
    streams.add(transfer);
    keepTicking();
    return transfer;
  }

  public long unsentBytes() {
    return host.unsentBytes();
  }

  public boolean hasUnsent() {
    return host.unsentBytes() > 0;
  }

  /** In place of beginning and finishing, for a reply that the socket has taken already. */
  public void onSentAtOnce(Account account, long bytes) {
    account.give(bytes);
    reservations.grant();
  }

  /** Counts a refusal for want of memory, and returns its reply. */
  public Reply refusal() {
    node.refusals.increment();
    return NO_ROOM;
  }

  /** As {@link #refusal()}, for a request that asked for these bytes. It says if they never fit. */
  public Reply refusal(long bytes) {
    Reply busy = refusal();
    if (!requests.couldNeverTake(bytes)) {
      return busy;
    }
    String message =
        "this would take %d MiB of memory, and this node has %d MiB for one request; split it up"
            .formatted(bytes >> 20, node.requests.ceiling(Pool.Priority.LARGE) >> 20);
    return Replies.error(ErrorCode.INVALID_ARGUMENT, message);
  }

  /** As {@link #refusal()}, for a reply of these bytes. It says if they never fit. */
  public Reply refusalOfReply(long bytes) {
    Reply busy = refusal();
    return replies.couldNeverTake(bytes) ? Replies.tooLarge() : busy;
  }

  /** The same, for the parsed form of a reply, which is charged to its request. */
  public Reply refusalOfParsing(long bytes) {
    Reply busy = refusal();
    return requests.couldNeverTake(bytes) ? Replies.tooLarge() : busy;
  }

  /** Closes the connection for being slow, or for want of room. Any thread may call it. */
  public void evict() {
    node.evictions.increment();
    host.close();
  }

  public void onClosed() {
    closed = true;
    node.table.remove(this);
    reservations.refuseAll();
  }

  public boolean isClosed() {
    return closed;
  }

  /** What to {@link #reserve} for a reply of at most these bytes. */
  public long reservationFor(long replyBytes) {
    return reservations.limit(Costs.ofBuilding(replyBytes));
  }

  /** Runs one of the two tasks, now or within a bounded time. */
  public void reserve(long bytes, Runnable onGranted, Runnable onRefused) {
    if (closed) {
      onRefused.run();
      return;
    }
    reservations.add(bytes, onGranted, onRefused);
    if (!reservations.isEmpty()) {
      keepTicking();
    }
  }

  public void useReservation(long bytes, Runnable send) {
    reservations.finish(bytes, send);
  }

  private void grant() {
    reservations.grant();
  }

  private boolean counted(boolean admitted) {
    if (!admitted) {
      node.refusals.increment();
    }
    return admitted;
  }

  /**
   * Only a connection that is new or has something unfinished is ticked, so idle ones cost nothing.
   */
  private void keepTicking() {
    if (!ticking && !closed) {
      ticking = true;
      host.afterTick(this::tick);
    }
  }

  private void tick() {
    ticking = false;
    if (closed) {
      return;
    }
    boolean isNewClient = isClient && isNewcomer();
    if (isNewClient) {
      int counted = clientTicks;
      clientTicks = counted + 1;
    }
    boolean isInTheWay = requests.isInTheWay() || replies.isInTheWay() || anonymous.isInTheWay();
    List<StreamTransfer> late = streams.stream().filter(stream -> stream.tick(isInTheWay)).toList();
    long unsent = host.unsentBytes();
    // A reset frees nothing that is queued at a socket which has stopped.
    boolean isSocketStuck = unsent > 0 && unsent == unsentAtTick;
    unsentAtTick = unsent;
    if (incoming.tick(receivedBytes, isInTheWay)
        || outgoing.tick(handedOverBytes - unsent, isInTheWay)
        || (isSocketStuck && !late.isEmpty())) {
      evict();
    } else {
      node.evictions.add(late.size());
      late.forEach(StreamTransfer::abort);
      if (reservations.tick()) {
        reservations.refuseAll();
      }
      boolean isMoving = !incoming.isIdle() || !outgoing.isIdle() || !streams.isEmpty();
      if (isNewClient || isMoving || !reservations.isEmpty()) {
        keepTicking();
      }
    }
  }
}
