package quarry.meta.gateway.monitoring;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandler;
import quarry.meta.gateway.http.Admission;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.FrontEnd;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;

/**
 * Lets one connection to the HTTPS port ask for {@code /readyz} or {@code /healthz} in plain HTTP,
 * and for nothing else. A load balancer queues a health check's TLS handshake behind those of its
 * own callers, so in a burst of connections it would find every node down at once. Event loop only.
 */
public final class PlaintextProbes extends ChannelInboundHandlerAdapter implements FrontEnd {
  /** The first byte of every TLS connection, and of no HTTP request. */
  private static final byte TLS_HANDSHAKE = 22;

  private final FrontEnd frontEnd;
  private boolean isPlaintext;

  private PlaintextProbes(FrontEnd frontEnd) {
    this.frontEnd = frontEnd;
  }

  /** Returns the front end for a new connection, whose pipeline already has any TLS handler. */
  public static FrontEnd allow(ChannelPipeline pipeline, FrontEnd frontEnd) {
    ChannelHandlerContext tls = pipeline.context(SslHandler.class);
    if (tls == null) {
      return frontEnd;
    }
    PlaintextProbes probes = new PlaintextProbes(frontEnd);
    pipeline.addBefore(tls.name(), null, probes);
    return probes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf first = (ByteBuf) message;
    isPlaintext = first.isReadable() && first.getByte(first.readerIndex()) != TLS_HANDSHAKE;
    if (isPlaintext) {
      context.pipeline().remove(SslHandler.class);
    }
    context.pipeline().remove(this);
    context.fireChannelRead(message);
  }

  @Override
  public Admission admit(Exchange exchange) {
    if (isPlaintext) {
      exchange.endConnection();
      if (!Monitoring.isProbe(exchange.head().uri())) {
        throw new Refusal(400, "InvalidRequest", "use HTTPS for all but /readyz and /healthz");
      }
    }
    return frontEnd.admit(exchange);
  }

  @Override
  public long countParts(Exchange exchange, byte[] body) {
    return frontEnd.countParts(exchange, body);
  }

  @Override
  public Response render(Exchange exchange, Refusal refusal) {
    return frontEnd.render(exchange, refusal);
  }
}
