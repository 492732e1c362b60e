package quarry.meta.bench.s3;

import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import quarry.meta.bench.lone.Dialect;
import quarry.meta.bench.lone.Endpoint;
import quarry.meta.launcher.RequestSigner;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** Signed S3 requests over HTTP/1.1. */
public record S3Dialect(RequestSigner signer) implements Dialect {
  @Override
  public void install(ChannelPipeline pipeline) {
    // The aggregator applies its limit to the length that the answer to a HEAD states, too.
    pipeline.addLast(new HttpClientCodec(), new HttpObjectAggregator(Integer.MAX_VALUE));
  }

  @Override
  public Object message(Request read, Endpoint to) {
    return S3Messages.request(read, to.name(), signer);
  }

  @Override
  public Reply reply(Request read, Object response) throws IOException {
    FullHttpResponse whole = (FullHttpResponse) response;
    if (whole.decoderResult().isFailure()) {
      throw new IOException("a response is malformed");
    }
    return S3Messages.reply(read, whole);
  }

  @Override
  public boolean staysOpen(Object response) {
    return HttpUtil.isKeepAlive((FullHttpResponse) response);
  }
}
