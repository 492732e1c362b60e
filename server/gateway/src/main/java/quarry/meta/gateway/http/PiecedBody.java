package quarry.meta.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import java.util.function.Supplier;

/**
 * A body that is too long to be held whole. Each piece is made once the socket has taken the one
 * before. Event loop only.
 */
public final class PiecedBody {
  interface Writer {
    /** Takes over a piece, and sends it. */
    ChannelFuture write(ByteBuf piece, boolean isLast);
  }

  final long length;
  final long heldBytes;
  private final Supplier<ByteBuf> pieces;
  private long madeBytes;

  /**
   * Takes pieces that add up to the length.
   *
   * @param heldBytes the memory of one piece, and of whatever they are made from
   */
  public PiecedBody(long length, long heldBytes, Supplier<ByteBuf> pieces) {
    this.length = length;
    this.heldBytes = heldBytes;
    this.pieces = pieces;
  }

  /** Completes with the last piece, or with the first that fails. Called once. */
  ChannelFuture send(Channel channel, Writer writer) {
    ChannelPromise sent = channel.newPromise();
    sendNext(writer, sent);
    return sent;
  }

  private void sendNext(Writer writer, ChannelPromise sent) {
    ByteBuf piece;
    try {
      piece = pieces.get();
    } catch (RuntimeException e) {
      sent.setFailure(e);
      return;
    }
    madeBytes += piece.readableBytes();
    boolean isLast = madeBytes >= length;
    writer
        .write(piece, isLast)
        .addListener(
            written -> {
              if (!written.isSuccess()) {
                sent.setFailure(written.cause());
              } else if (isLast) {
                sent.setSuccess();
              } else {
                // Other connections get their turn in between.
                sent.channel().eventLoop().execute(() -> sendNext(writer, sent));
              }
            });
  }
}
