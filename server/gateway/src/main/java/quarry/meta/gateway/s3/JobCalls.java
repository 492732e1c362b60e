package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import quarry.meta.gateway.http.Admission;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;
import quarry.meta.gateway.json.JobCall;
import quarry.meta.gateway.json.JsonFrontEnd;
import quarry.meta.protocol.Limits;

/**
 * Admits {@code POST /BUCKET?quarry-meta=OPERATION}, a {@link JobCall} with Signature V4. Any other
 * S3 service takes that for a form upload without a form, and refuses it.
 */
final class JobCalls {
  private static final String PARAMETER = "quarry-meta";

  /** Tells a node's reply from that of the proxy or a store. */
  private static final AsciiString UNDERSTOOD = AsciiString.cached("x-quarry-calls");

  /** Any other asks for what only the store can judge, as a temporary key's token does. */
  private static final Set<String> S3_HEADERS =
      Set.of(Signature.PAYLOAD_HEADER, "x-amz-date", "x-amz-user-agent");

  private JobCalls() {}

  static boolean isOne(HttpRequest head) {
    return head.method().equals(HttpMethod.POST)
        && head.uri().startsWith('?' + PARAMETER + '=', head.uri().indexOf('?'));
  }

  static Admission admit(S3FrontEnd port, Exchange exchange) {
    HttpRequest head = exchange.head();
    S3FrontEnd.Signed signed = port.authenticate(head);
    exchange.grant(signed.signer().rights());
    for (String name : head.headers().names()) {
      if (RequestField.isS3Header(name) && !S3_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
        throw Refusal.accessDenied("only the store can judge a request with " + name);
      }
    }
    Target target = signed.target();
    if (target.bucket().isEmpty() || !target.key().isEmpty() || target.query().size() > 1) {
      throw Refusal.invalidArgument("the URL must name only a bucket and the operation");
    }
    JobCall call = new JobCall(target.parameterOrEmpty(PARAMETER), target.bucket());
    return new Admission(
        Limits.REQUEST_BYTES,
        () -> JsonFrontEnd.tooLarge(Limits.REQUEST_BYTES),
        body -> {
          requireSigned(body, signed.signature());
          call.serve(
              exchange,
              body,
              ProxiedHead::shownInStat,
              response -> exchange.respond(marked(port, response)));
        });
  }

  private static void requireSigned(byte[] body, Signature signature) {
    String hash = HexFormat.of().formatHex(BodyChecksum.digest("SHA-256").digest(body));
    if (!hash.equals(signature.payloadHash())) {
      throw new Refusal(
          400,
          "XAmzContentSHA256Mismatch",
          Signature.PAYLOAD_HEADER + " must be the SHA-256 of the body");
    }
  }

  static Response render(S3FrontEnd port, Exchange exchange, Refusal refusal) {
    return marked(port, JsonFrontEnd.errorResponse(exchange, shown(exchange.head(), refusal)));
  }

  private static Refusal shown(HttpRequest head, Refusal refusal) {
    int status = refusal.status().code();
    if (status == 421) {
      // The proxy would make a 503 of it, and the job would retry in vain.
      return new Refusal(409, "BucketNotComplete", refusal.getMessage());
    } else if (refusal.isLocal() && status != 403 && head.headers().contains(ProxiedRead.PROXY)) {
      // The proxy tries another listener. A 403 already tells the job to use S3.
      return new Refusal(503, "Unavailable", refusal.getMessage());
    }
    return refusal;
  }

  private static Response marked(S3FrontEnd port, Response response) {
    return port.withCommonHeaders(response).add(UNDERSTOOD, 1);
  }
}
