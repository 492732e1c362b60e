package quarry.meta.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers bodies up to a limit. A larger body is read and dropped, not cut off, because most
 * clients see a reply only after they have sent everything. Its refusal travels down the pipeline
 * like a request, so that it is answered in turn and in the front end's dialect.
 */
final class BodyCollector extends HttpObjectAggregator {
  private final Supplier<Refusal> tooLarge;

  BodyCollector(int maxBodyBytes, Supplier<Refusal> tooLarge) {
    super(maxBodyBytes);
    this.tooLarge = tooLarge;
  }

  @Override
  protected @Nullable Object newContinueResponse(
      HttpMessage start, int maxBodyBytes, ChannelPipeline pipeline) {
    return isContentLengthInvalid(start, maxBodyBytes)
        ? null
        : super.newContinueResponse(start, maxBodyBytes, pipeline);
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    if (HttpUtil.is100ContinueExpected(oversized)) {
      // The body may or may not follow, so the next request's start could not be found.
      HttpUtil.setKeepAlive(oversized, false);
    }
    context.fireChannelRead(new Received((HttpRequest) oversized, new byte[0], tooLarge.get()));
  }
}
