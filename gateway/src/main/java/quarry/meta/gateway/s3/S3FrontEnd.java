package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.time.InstantSource;
import java.util.Map;
import quarry.meta.gateway.Credentials;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.FrontEnd;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.Limits;

/** Authenticates one connection's S3 requests and picks their operations. Event loop only. */
public final class S3FrontEnd implements FrontEnd {
  /** The errors that S3 clients know under another name. */
  private static final Map<String, String> S3_CODES =
      Map.of("Unavailable", "ServiceUnavailable", "BucketAlreadyExists", "BucketAlreadyOwnedByYou");

  private final SignatureChecker checker;
  private final InstantSource clock;

  public S3FrontEnd(Credentials credentials, InstantSource clock) {
    this.checker = new SignatureChecker(credentials, clock);
    this.clock = clock;
  }

  @Override
  public void serve(Exchange exchange) {
    HttpRequest head = exchange.head();
    Target target = Target.parse(head.uri(), head.headers().get(HttpHeaderNames.HOST, ""));
    Signature signature = Signature.of(head.headers(), target);
    exchange.grant(checker.check(head, target, signature));
    switch (head.method().name()) {
      case "GET" -> get(exchange, target);
      case "HEAD" -> head(exchange, target);
      case "PUT", "POST", "DELETE" -> {
        WriteHeaders.requireSupported(head.headers());
        write(exchange, target, Payload.open(head.headers(), exchange.body(), signature, checker));
      }
      default -> throw methodNotAllowed();
    }
  }

  private static void get(Exchange exchange, Target target) {
    if (target.bucket().isEmpty()) {
      new BucketListing(exchange, target).start();
    } else if (!target.key().isEmpty()) {
      ObjectReads.serve(exchange, target);
    } else if (target.parameter("location") != null) {
      BucketReads.emptySetting(exchange, target, "location", "LocationConstraint");
    } else if (target.parameter("versioning") != null) {
      BucketReads.emptySetting(exchange, target, "versioning", "VersioningConfiguration");
    } else {
      new ObjectListing(exchange, target).start();
    }
  }

  private static void head(Exchange exchange, Target target) {
    if (target.bucket().isEmpty()) {
      throw methodNotAllowed();
    } else if (target.key().isEmpty()) {
      BucketReads.head(exchange, target);
    } else {
      ObjectReads.serve(exchange, target);
    }
  }

  private static void write(Exchange exchange, Target target, byte[] body) {
    if (target.bucket().isEmpty()) {
      throw methodNotAllowed();
    }
    Writes writes = new Writes(exchange, target);
    switch (exchange.head().method().name() + (target.key().isEmpty() ? " bucket" : " object")) {
      case "PUT bucket" -> writes.createBucket(body);
      case "DELETE bucket" -> writes.deleteBucket();
      case "POST bucket" -> writes.deleteObjects(body);
      case "PUT object" -> writes.putObject(body);
      case "DELETE object" -> writes.deleteObject();
      default -> throw Refusal.notImplemented("multipart uploads, or any other POST to an object");
    }
  }

  /** Refuses a body that would not be kept. */
  public static Refusal tooLarge() {
    return new Refusal(
        400,
        "EntityTooLarge",
        "quarry-meta keeps bodies of up to "
            + Limits.INLINE_BODY_BYTES
            + " bytes; write larger objects through Quarry");
  }

  private static Refusal methodNotAllowed() {
    return new Refusal(405, "MethodNotAllowed", "S3 has no such operation on this resource");
  }

  @Override
  public FullHttpResponse render(Refusal refusal, long index) {
    // A message may quote the request, and must stay readable to a strict XML parser.
    String message = Xml.withoutControls(refusal.getMessage());
    FullHttpResponse response =
        Xml.error()
            .element("Code", S3_CODES.getOrDefault(refusal.code(), refusal.code()))
            .element("Message", message)
            .finish(refusal.status());
    // SDKs correct their clocks by this after RequestTimeTooSkewed.
    response.headers().set(HttpHeaderNames.DATE, Dates.http(clock.millis()));
    return response;
  }
}
