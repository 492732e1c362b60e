package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.CloseSession;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.OpenSession;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteId;
import quarry.meta.protocol.wire.WriteResult;

/**
 * Gives each write the id under which the cluster remembers its outcome, so that it can be sent any
 * number of times and takes effect once. A write keeps its id for good once an attempt is in doubt.
 * If its session fills up behind it, later writes get another, and the first stays open for it.
 */
final class WriteSession {
  /** Opening is simply tried again afterwards, if writes still wait. */
  private static final long OPEN_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Well within the number of outcomes that the cluster remembers for one session. */
  private static final int MAX_UNSETTLED = Limits.UNSETTLED_WRITES / 2;

  /** Each holds an eighth of the outcomes that the cluster remembers for all clients. */
  private static final int MAX_RETIRED = 2;

  /** A full session is stuck, and not just busy, if one of so many latest writes has ended. */
  private static final int LATEST_WRITES = 64;

  /** A session that gives no more ids, and those of its writes that may still be sent. */
  private record Retired(long session, long historyId, ArrayDeque<Call> writes) {
    boolean isSettled() {
      while (!writes.isEmpty() && !isNeededBy(writes.getFirst())) {
        writes.removeFirst();
      }
      return writes.isEmpty();
    }

    private boolean isNeededBy(Call write) {
      return !write.done && write.request.getWriteId().getSession() == session;
    }
  }

  private static final Request OPEN =
      Request.newBuilder()
          .setWrite(Write.newBuilder().setOpenSession(OpenSession.getDefaultInstance()))
          .build();

  private static final Reply OTHER_HISTORY =
      Replies.error(
          ErrorCode.WRONG_CLUSTER,
          "this client has written to another history than the one that the write names");

  private final Consumer<Call> submit;
  private final Consumer<Reply> onDenied;

  /** This session's writes in order of sequence, from the first that may still be sent. */
  private final ArrayDeque<Call> unsettled = new ArrayDeque<>();

  private final List<Retired> retired = new ArrayList<>();

  /** Whether the next session continues a retired one, so must be in the same history. */
  private boolean continues;

  /** Zero while there is none. */
  private long session;

  /**
   * The history in which a session was last opened, or 0 if that had no id. In any other, the same
   * number may be another client's session.
   */
  private long historyId;

  private long nextSequence;
  private boolean opening;

  /**
   * Makes a session that opens with the first write.
   *
   * @param onDenied told when the cluster will not give this client a session
   */
  WriteSession(Consumer<Call> submit, Consumer<Reply> onDenied) {
    this.submit = submit;
    this.onDenied = onDenied;
  }

  /** Whether the call is a write that cannot be sent without an id from here. */
  static boolean needsId(Call call) {
    return call.kind == Call.Kind.WRITE
        && !call.request.hasWriteId()
        && !call.request.getWrite().hasOpenSession()
        && !call.request.getWrite().hasCloseSession();
  }

  /**
   * Gives the write an id. Returns false while the session is being opened or is full, or if it has
   * refused the write.
   */
  boolean stamp(Call call) {
    long named = call.request.getHistoryId();
    if (named != 0 && historyId == 0) {
      forget();
    }
    if (session == 0) {
      open(call);
      return false;
    }
    if (named != 0 && historyId != 0 && named != historyId) {
      call.finish(OTHER_HISTORY, "");
      return false;
    }
    dropSettled();
    if (unsettled.size() >= MAX_UNSETTLED) {
      if (retired.size() < MAX_RETIRED && isStuck()) {
        retire();
        open(call);
      }
      return false;
    }
    WriteId.Builder id =
        WriteId.newBuilder()
            .setSession(session)
            .setSequence(nextSequence)
            .setSettledBelow(nextSequence - unsettled.size());
    nextSequence++;
    unsettled.add(call);
    Request.Builder stamped = call.request.toBuilder().setWriteId(id);
    call.request =
        (named == historyId || historyId == 0 ? stamped : stamped.setHistoryId(historyId)).build();
    call.stamped = true;
    return true;
  }

  private boolean isStuck() {
    Iterator<Call> latest = unsettled.descendingIterator();
    for (int i = 0; i < LATEST_WRITES; i++) {
      if (latest.next().done) {
        return true;
      }
    }
    return false;
  }

  private void retire() {
    unsettled.removeIf(call -> call.done);
    retired.add(new Retired(session, historyId, new ArrayDeque<>(unsettled)));
    continues = historyId != 0;
    forget();
  }

  /** Frees the retired sessions that no write needs any more. */
  void closeRetired(Supplier<@Nullable Link> toLeader) {
    for (int i = retired.size() - 1; i >= 0; i--) {
      Retired old = retired.get(i);
      Link link = old.isSettled() ? toLeader.get() : null;
      if (link != null) {
        sendClose(old.session(), old.historyId(), link);
        retired.remove(i);
      }
    }
  }

  /** Lets go of finished writes, and of the ids that {@link #unstamp} took. */
  void dropSettled() {
    while (!unsettled.isEmpty() && !holds(unsettled.getFirst(), nextSequence - unsettled.size())) {
      unsettled.removeFirst();
    }
  }

  private static boolean holds(Call call, long sequence) {
    return !call.done && call.request.getWriteId().getSequence() == sequence;
  }

  /** The cluster has forgotten the session under which this write was sent. */
  void onExpired(Call call) {
    if (call.stamped && call.request.getWriteId().getSession() == session) {
      forget();
    }
  }

  private void forget() {
    session = 0;
    unsettled.clear();
  }

  /** Takes the id from a write that certainly has not happened, so that it gets a new one. */
  void unstamp(Call call) {
    call.request = call.request.toBuilder().clearWriteId().build();
    call.stamped = false;
  }

  /** Asks the leader to free the session. If that goes unheard, it expires once idle. */
  void close(Link toLeader) {
    if (session != 0) {
      sendClose(session, historyId, toLeader);
    }
    retired.forEach(old -> sendClose(old.session(), old.historyId(), toLeader));
  }

  private static void sendClose(long session, long historyId, Link toLeader) {
    Write.Builder close =
        Write.newBuilder().setCloseSession(CloseSession.newBuilder().setSession(session));
    toLeader.sendUnheeded(Request.newBuilder().setWrite(close).setHistoryId(historyId).build());
  }

  long historyId() {
    return historyId;
  }

  /** Opens it only in the history that the write names, if that names one. */
  private void open(Call write) {
    if (opening) {
      return;
    }
    opening = true;
    long named = continues ? historyId : write.request.getHistoryId();
    submit.accept(
        new Call(OPEN.toBuilder().setHistoryId(named).build(), OPEN_TIMEOUT_NANOS) {
          // The reply then brings the reading of the leader's clock that the write needs.
          @Override
          protected boolean expires() {
            return write.expires();
          }

          @Override
          protected void complete(Reply reply, String address) {
            opening = false;
            if (named != 0 && !continues && reply.getError() == ErrorCode.WRONG_CLUSTER) {
              write.finish(reply, address);
            } else {
              onOpened(reply, named);
            }
          }
        });
  }

  private void onOpened(Reply reply, long named) {
    switch (reply.getError()) {
      case OK -> {
        try {
          session = WriteResult.parseFrom(reply.getBody()).getSession();
          historyId = named != 0 ? named : reply.getHistoryId();
          nextSequence = 1;
          continues = false;
        } catch (InvalidProtocolBufferException e) {
          onDenied.accept(Replies.error(ErrorCode.INTERNAL, "Unreadable reply: " + e.getMessage()));
        }
      }
      case UNAVAILABLE, OUTCOME_UNKNOWN -> {}
      default -> onDenied.accept(reply);
    }
  }
}
