package quarry.meta.simulation.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.PlainReads;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.RequestCounters;
import quarry.meta.requests.connection.ClientConnection;
import quarry.meta.requests.connection.ClientSocket;
import quarry.meta.simulation.check.BoundedMemory;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.SimProcess;
import quarry.meta.simulation.world.World;

/**
 * A node's end of a caller's connection, which drives the product's {@link ClientConnection}. As in
 * Netty, a flush or a close may call back before it returns.
 */
public final class SimSocket implements ClientSocket, BoundedMemory.Holder {
  /** A few dozen replies, so that short runs fill it. */
  private static final int MAX_UNREAD_BYTES = 4 << 10;

  /** The other end. It may not call the socket before it has returned. */
  public interface Caller {
    void onReply(Reply reply);

    /** The node has closed the connection. */
    void onEvicted();
  }

  private record Unsent(ByteBuf replies, Runnable onGone) {}

  private final World world;
  private final Node node;
  private final SimProcess process;
  private final Caller caller;
  private final ConnectionBudget budget;
  private final ClientConnection connection;
  private final RequestCounters counters = new RequestCounters();
  private final Queue<ByteBuf> arrived = new ArrayDeque<>();
  private final Queue<Unsent> unsent = new ArrayDeque<>();

  /** How many more bytes the caller will take. */
  private long window = Long.MAX_VALUE;

  private long unsentBytes;
  private long takenOfFirst;
  private long requestBytes;
  private long replyBytes;
  private boolean open = true;
  private boolean evicted;
  private boolean reading = true;
  private boolean writable = true;

  SimSocket(World world, Node node, String address, Caller caller) {
    this.world = world;
    this.node = node;
    this.process = node.process();
    this.caller = caller;
    this.budget = node.clients().budget().open(address, new BudgetHost());
    this.connection =
        new ClientConnection(
            new ProcessLoop(process), this, budget, node.writePath().door(counters), this::serve);
  }

  /** As a client writes it. */
  public static ByteBuf frame(long id, Request request) {
    ByteBuf frame = Unpooled.buffer();
    Frames.writeWithId(frame, request, id);
    return frame;
  }

  public ConnectionBudget budget() {
    return budget;
  }

  /** Bytes of the caller's stream have come. */
  public void deliver(ByteBuf bytes) {
    arrived.add(bytes);
    process.run(this::read);
  }

  /** From now on the caller takes this many more bytes of replies, and then none. */
  public void setWindow(long bytes) {
    process.run(
        () -> {
          window = bytes;
          flush();
        });
  }

  /** The caller has gone. */
  public void hangUp() {
    process.run(this::close);
  }

  @Override
  public long requestBytes() {
    return requestBytes;
  }

  @Override
  public long replyBytes() {
    return replyBytes;
  }

  @Override
  public boolean isKept() {
    return open && !evicted;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean isWritable() {
    return open && writable;
  }

  @Override
  public void setReading(boolean reading) {
    this.reading = reading;
    if (reading) {
      process.after(0, this::read);
    } else {
      world.hit(Probe.CALLER_THROTTLED, node.machine().id());
    }
  }

  @Override
  public ByteBuf allocate(int bytes) {
    replyBytes += bytes;
    node.clients().check();
    return Unpooled.buffer(bytes, bytes);
  }

  @Override
  public void write(ByteBuf replies) {
    unsentBytes += replies.readableBytes();
    unsent.add(new Unsent(replies, () -> replyBytes -= replies.maxCapacity()));
    setWritable(writable && unsentBytes <= MAX_UNREAD_BYTES);
  }

  @Override
  public void flush() {
    while (!unsent.isEmpty() && takeFirst()) {
      Unsent sent = unsent.remove();
      while (open && sent.replies.isReadable()) {
        caller.onReply(parse(sent.replies.readSlice(sent.replies.readInt())));
      }
      sent.onGone.run();
    }
    setWritable(writable || unsentBytes < MAX_UNREAD_BYTES / 2);
  }

  @Override
  public void whenSent(Runnable task) {
    unsent.add(new Unsent(Unpooled.EMPTY_BUFFER, task));
    flush();
  }

  /** Returns whether all of the first buffer is gone. */
  private boolean takeFirst() {
    long left = unsent.element().replies.readableBytes() - takenOfFirst;
    long taken = open ? Math.min(left, window) : left;
    window -= open ? taken : 0;
    unsentBytes -= taken;
    takenOfFirst = taken == left ? 0 : takenOfFirst + taken;
    return taken == left;
  }

  private void setWritable(boolean now) {
    if (open && writable != now) {
      writable = now;
      connection.onWritabilityChanged();
    }
  }

  private void read() {
    try {
      while (open && reading && !arrived.isEmpty()) {
        connection.onInput(arrived.remove());
      }
      if (counters.refusedWrites.sumThenReset() > 0) {
        world.hit(Probe.WRITE_REFUSED_UNPARSED, node.machine().id());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void serve(Call call) {
    long bytes = bytesOf(call);
    boolean isBatch = call.batch() != null;
    requestBytes += bytes;
    node.clients().check();
    call.addFilter(
        (part, reply) -> {
          requestBytes -= isBatch ? bytesOf(part) : bytes;
          return reply;
        });
    node.serve(call);
  }

  private static long bytesOf(Call call) {
    PlainReads batch = call.batch();
    if (batch == null) {
      return 2L * call.request().getSerializedSize();
    }
    return IntStream.range(0, batch.count())
        .filter(read -> !batch.get(read).isDetached)
        .mapToLong(read -> 2L * batch.request(read).getSerializedSize())
        .sum();
  }

  private void close() {
    if (open) {
      open = false;
      budget.onClosed();
      flush();
      connection.onClosed();
    }
  }

  private static Reply parse(ByteBuf frame) {
    try {
      return Frames.parse(frame, Reply.parser());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class BudgetHost implements ConnectionBudget.Host {
    @Override
    public void execute(Runnable task) {
      process.after(0, task);
    }

    @Override
    public void afterTick(Runnable task) {
      process.after(BudgetLimits.TICK_MS * World.MILLIS, task);
    }

    @Override
    public long unsentBytes() {
      return unsentBytes;
    }

    @Override
    public void close() {
      evicted = true;
      execute(
          () -> {
            if (open) {
              world.hit(Probe.CALLER_EVICTED, node.machine().id());
              SimSocket.this.close();
              caller.onEvicted();
            }
          });
    }
  }
}
