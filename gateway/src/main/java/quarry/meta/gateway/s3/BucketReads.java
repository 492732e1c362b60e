package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Set;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.Responses;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatBucket;

/** The S3 reads whose only real question is whether a bucket exists. */
final class BucketReads {
  /** What clients that ask are told. Signatures for any region are accepted. */
  private static final String REGION = "us-east-1";

  private BucketReads() {}

  static void head(Exchange exchange, Target target) {
    target.allowOnly(Set.of());
    FullHttpResponse response = Responses.empty(HttpResponseStatus.OK);
    response.headers().add("x-amz-bucket-region", REGION);
    respondIfPresent(exchange, target, response);
  }

  /** An empty element is how S3 says "us-east-1", and "never versioned". */
  static void emptySetting(Exchange exchange, Target target, String subresource, String element) {
    target.allowOnly(Set.of(subresource));
    respondIfPresent(exchange, target, Xml.result(element, 0).finish(HttpResponseStatus.OK));
  }

  private static void respondIfPresent(
      Exchange exchange, Target target, FullHttpResponse response) {
    StatBucket.Builder stat = StatBucket.newBuilder().setBucket(target.bucket());
    exchange.call(
        Request.newBuilder().setStatBucket(stat).build(), bucket -> exchange.respond(response));
  }
}
