package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatBucket;

/** The S3 reads whose only real question is whether a bucket exists. */
final class BucketReads {
  /** What clients that ask are told. Signatures for any region are accepted. */
  static final String REGION = "us-east-1";

  static final AsciiString REGION_HEADER = AsciiString.cached("x-amz-bucket-region");

  private BucketReads() {}

  static void head(S3Call call) {
    Response response = Response.empty(HttpResponseStatus.OK);
    response.add(REGION_HEADER, REGION).add("x-amz-access-point-alias", "false");
    respondIfPresent(call, response);
  }

  /** An empty element is how S3 says "us-east-1". */
  static void location(S3Call call) {
    respondIfPresent(call, Xml.result("LocationConstraint").finish(HttpResponseStatus.OK));
  }

  private static void respondIfPresent(S3Call call, Response response) {
    StatBucket.Builder stat = StatBucket.newBuilder().setBucket(call.request().bucket());
    call.ask(Request.newBuilder().setStatBucket(stat), bucket -> call.respond(response));
  }
}
