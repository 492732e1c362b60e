package quarry.meta.client.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.routing.Call;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** A call on its way from a caller's thread to an event loop, and its result on the way back. */
public abstract class Exchange<T> extends Call implements Runnable {
  /** A request counts once more against the in-flight bound for each this many bytes. */
  private static final int BYTES_PER_WEIGHT = 4096;

  final CompletableFuture<T> result = new CompletableFuture<>();
  final int bytes;
  final int weight;
  @Nullable Lane lane;

  protected Exchange(Request request, long timeoutNanos, @Nullable String node, boolean retry) {
    super(request, timeoutNanos, node, retry);
    this.bytes = request.getSerializedSize();
    this.weight = 1 + bytes / BYTES_PER_WEIGHT;
  }

  /** Turns the final reply into the caller's result, or throws the caller's exception. */
  protected abstract T decode(Reply reply, String address) throws InvalidProtocolBufferException;

  @Override
  public final void run() {
    Objects.requireNonNull(lane).submit(this);
  }

  @Override
  protected final void complete(Reply reply, String address) {
    if (lane != null) {
      lane.release(this);
    }
    try {
      result.complete(decode(reply, address));
    } catch (InvalidProtocolBufferException | RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  /** Ends a call that has not reached a dispatcher. */
  void refuse(String why) {
    complete(Replies.unavailable(why), "");
  }
}
