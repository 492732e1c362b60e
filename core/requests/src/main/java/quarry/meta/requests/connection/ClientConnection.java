package quarry.meta.requests.connection;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.PlainReads;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.budget.Costs;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.call.FairShare;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.Loop;

/**
 * A client's connection to the native port. It stops reading while the client has too much in
 * flight or is not reading its replies, so that a client that sends too fast is slowed before it
 * has to be refused. Used on the connection's loop.
 */
public final class ClientConnection implements RequestReader.Sink {
  private static final Reply STOPPING = Replies.unavailable("this node is stopping");

  private final Loop loop;
  private final ClientSocket socket;
  private final ConnectionBudget budget;
  private final RequestHandler requests;
  private final RequestReader reader;
  private final ReplyWriter replies;
  private final FairShare share;
  private int inFlight;
  private @Nullable BatchCall newestBatch;
  private boolean isInInput;
  private boolean paused;
  private boolean broken;
  private boolean draining;

  public ClientConnection(
      Loop loop,
      ClientSocket socket,
      ConnectionBudget budget,
      WriteDoor door,
      RequestHandler requests) {
    this.loop = loop;
    this.socket = socket;
    this.budget = budget;
    this.requests = requests;
    this.reader = new RequestReader(budget, door, this);
    this.replies = new ReplyWriter(loop, socket, budget);
    // The reads that a closed connection left behind must finish, to give back their memory.
    this.share = new FairShare(() -> socket.isWritable() || !socket.isOpen(), this::throttle);
  }

  /** Consumes all of the input. After an exception the connection must be closed. */
  public void onInput(ByteBuf input) throws IOException {
    if (!broken) {
      budget.onReceived(input.readableBytes());
      isInInput = true;
      try {
        reader.read(input);
      } finally {
        isInInput = false;
      }
      throttle();
    }
  }

  @Override
  public void onRequest(Request request, long cost) {
    inFlight++;
    start(new SingleCall(request, cost));
  }

  @Override
  public void onBatch(PlainReads batch) {
    if (budget.requests.take(Costs.ofBatch(batch))) {
      inFlight += batch.count();
      startBatch(new BatchCall(batch));
      return;
    }
    // The connection's allowance may still hold some of the reads.
    for (int read = 0; read < batch.count(); read++) {
      SingleCall call = takeOut(batch, read);
      if (budget.requests.take(call.cost)) {
        inFlight++;
        start(call);
      } else {
        onRefused(call.request().getId(), budget.refusal(call.cost));
      }
    }
    batch.release();
  }

  @Override
  public void onRefused(long id, Reply refusal) {
    replies.writeEssential(id, refusal);
  }

  public void onWritabilityChanged() {
    throttle();
    if (socket.isWritable()) {
      loop.execute(share::resume);
    }
  }

  public void onClosed() {
    ignoreInput();
    reader.close();
    share.resume();
  }

  /** The node is stopping. Requests that have been let in are still answered. */
  public void refuseNewRequests() {
    draining = true;
  }

  public boolean hasUnanswered() {
    return inFlight > 0;
  }

  /** The stream cannot be trusted from here on. */
  public void ignoreInput() {
    broken = true;
  }

  /** A bad frame has no id to answer, so this reply has none. */
  public void reportMalformed(@Nullable String problem) {
    replies.writeEssential(
        0, Replies.error(ErrorCode.INVALID_ARGUMENT, "malformed frame: " + problem));
    flush();
  }

  /** Whether a part of a request is here, and the rest is awaited. */
  public boolean isInFrame() {
    return reader.isInFrame();
  }

  /** Sends what the answer to a ping would be. */
  public void showLife() {
    replies.write(0, Reply.getDefaultInstance());
  }

  public void flush() {
    replies.flush();
  }

  private void start(Call call) {
    if (draining) {
      call.finish(STOPPING);
    } else {
      requests.handle(call);
    }
  }

  private void startBatch(BatchCall call) {
    BatchCall before = newestBatch;
    newestBatch = call;
    start(call);
    if (before != null) {
      before.isFollowed = before.ticket() == call.ticket();
    }
  }

  private SingleCall takeOut(PlainReads batch, int read) {
    long before = Costs.ofBatch(batch);
    Request request = batch.detach(read);
    return new SingleCall(request, before - Costs.ofBatch(batch));
  }

  private void writeOrRefuse(long id, Reply reply) {
    if (!replies.write(id, reply)) {
      int bytes = Frames.MAX_OVERHEAD_BYTES + reply.getSerializedSize();
      replies.writeEssential(id, budget.refusalOfReply(bytes));
    }
  }

  private void onAnswered(int count, long cost) {
    budget.requests.give(cost);
    inFlight -= count;
    if (paused) {
      throttle();
    }
  }

  /** With nothing in flight, all that the connection holds is a frame that has yet to be read. */
  private void throttle() {
    boolean full =
        inFlight >= Limits.REQUESTS_IN_FLIGHT
            || share.awaitsTurn()
            || (inFlight > 0 && budget.requests.isFull());
    if (paused != (full || !socket.isWritable())) {
      paused = !paused;
      socket.setReading(!paused);
    }
    budget.setReceiving(!paused && reader.isInFrame());
  }

  private abstract class NativeCall extends Call {
    NativeCall(Request request) {
      super(request, budget, share);
    }

    @Override
    protected boolean isOnLoop() {
      return loop.isCurrent();
    }

    @Override
    protected void executeOnLoop(Runnable task) {
      loop.execute(task);
    }
  }

  private final class SingleCall extends NativeCall {
    final long cost;

    SingleCall(Request request, long cost) {
      super(request);
      this.cost = cost;
    }

    @Override
    protected void send(Reply reply) {
      if (operation().isChange()) {
        replies.writeEssential(request().getId(), reply);
      } else {
        writeOrRefuse(request().getId(), reply);
      }
      onAnswered(1, cost);
    }
  }

  private final class BatchCall extends NativeCall {
    private final PlainReads batch;

    /** Whether the connection's next batch waits for the same check, and so can share a packet. */
    private boolean isFollowed;

    BatchCall(PlainReads batch) {
      super(batch.envelope());
      this.batch = batch;
    }

    @Override
    public PlainReads batch() {
      return batch;
    }

    @Override
    protected Call newSingle(int read) {
      return takeOut(batch, read);
    }

    @Override
    protected @Nullable Call newBatch(int firstRead) {
      PlainReads rest = batch.detachFrom(firstRead);
      if (rest.count() > 0) {
        return new BatchCall(rest);
      }
      rest.release();
      return null;
    }

    @Override
    protected void send(Reply reply) {
      // These replies need not wait while the loop answers other connections.
      boolean isDue = !isFollowed && !isInInput;
      if (reply.getError() != ErrorCode.OK) {
        refuse(reply);
      } else if (!isDue || !replies.sendAll(batch, reply)) {
        // Alone, a long list waits for room, and any other read is refused if there is still none.
        replies.writeAll(batch, reply, this::restartAlone);
      }
      int answered = batch.attached();
      long cost = Costs.ofBatch(batch);
      batch.release();
      onAnswered(answered, cost);
      if (equals(newestBatch)) {
        newestBatch = null;
      }
      if (isDue) {
        replies.flushIfPending();
      }
    }

    private void refuse(Reply refusal) {
      for (int read = 0; read < batch.count(); read++) {
        if (batch.get(read).isDetached) {
          continue;
        }
        if (refusal.getError() == ErrorCode.UNAVAILABLE || batch.count() == 1) {
          writeOrRefuse(batch.get(read).id, refusal);
        } else {
          restartAlone(read);
        }
      }
    }

    private void restartAlone(int read) {
      start(takeOut(batch, read));
    }
  }
}
