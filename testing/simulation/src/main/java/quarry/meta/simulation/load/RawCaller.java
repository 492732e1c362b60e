package quarry.meta.simulation.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.check.BoundedMemory;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.cluster.SimSocket;
import quarry.meta.simulation.world.Violation;

/** One connection that speaks the native protocol with none of the client library's manners. */
public final class RawCaller implements SimSocket.Caller {
  private final Node node;
  private final SimSocket socket;
  private final Map<Long, Consumer<Reply>> unanswered = new HashMap<>();
  private final ByteBuf unsent = Unpooled.buffer();
  private long lastId;
  private boolean evicted;

  /** Connects, and shows no credential yet. The node must be running. */
  public RawCaller(Node node, String address) {
    this.node = node;
    this.socket = node.clients().accept(address, this);
  }

  public SimSocket socket() {
    return socket;
  }

  /** Shows a credential, and hangs up if it is turned away. */
  public boolean greet() {
    boolean admitted = socket.budget().admitClient("credential");
    if (!admitted) {
      socket.hangUp();
    }
    return admitted;
  }

  /** Adds a request to the stream, which leaves with {@link #send}. */
  public void add(Request request, Consumer<Reply> done) {
    unanswered.put(++lastId, done);
    unsent.writeBytes(SimSocket.frame(lastId, request));
  }

  /** Sends up to this much of the stream, in one piece. */
  public void send(int bytes) {
    int length = Math.min(bytes, unsent.readableBytes());
    if (length > 0) {
      socket.deliver(Unpooled.copiedBuffer(unsent.readSlice(length)));
    }
  }

  public void sendAll() {
    send(Integer.MAX_VALUE);
  }

  public boolean isEvicted() {
    return evicted;
  }

  /** Whether an answer is still owed to it. */
  public boolean isWaiting() {
    return !unanswered.isEmpty() && socket.isOpen() && node.process().isAlive();
  }

  @Override
  public void onReply(Reply reply) {
    Consumer<Reply> done = unanswered.remove(reply.getId());
    if (done == null) {
      throw new Violation(BoundedMemory.NAME, "a reply that nobody waits for: " + reply);
    }
    done.accept(reply);
  }

  @Override
  public void onEvicted() {
    evicted = true;
  }
}
