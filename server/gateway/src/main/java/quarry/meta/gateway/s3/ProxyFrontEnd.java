package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.zip.CRC32C;
import quarry.meta.gateway.ProxySupport;
import quarry.meta.gateway.forward.HopHeaders;
import quarry.meta.gateway.http.Admission;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.FrontEnd;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;
import quarry.meta.gateway.json.Json;

/** Picks out {@link JobCalls} and each {@link ProxiedRead}, and passes the other requests on. */
public record ProxyFrontEnd(S3FrontEnd direct, String nodeId, ProxySupport support)
    implements FrontEnd {
  /** Asks for the ranges' owners. It holds the secret, since jobs can send this header too. */
  private static final AsciiString KEY_RANGES = AsciiString.cached("x-quarry-key-ranges");

  @Override
  public Admission admit(Exchange exchange) {
    HttpHeaders headers = exchange.head().headers();
    if (headers.contains(HopHeaders.FORWARDED)) {
      throw new Refusal(508, "LoopDetected", "a listener forwarded this request to the store");
    } else if (JobCalls.isOne(exchange.head())) {
      return JobCalls.admit(direct, exchange);
    }
    String proxy = headers.get(ProxiedRead.PROXY);
    if (proxy == null || headers.contains(S3FrontEnd.WHICH_CLUSTER)) {
      return direct.admit(exchange);
    }
    String secret = headers.get(KEY_RANGES);
    if (secret == null || support.storeFor(secret) == null) {
      return new ProxiedRead(this, exchange, proxy).admit();
    }
    exchange.grant(ProxiedRead.PROXYS_RIGHTS);
    return new Admission(
        0, ProxiedRead::unexpectedBody, _ -> exchange.respond(rangeOwners(headers)));
  }

  private Response rangeOwners(HttpHeaders request) {
    byte[] table = support.rangeOwners().get();
    CRC32C checksum = new CRC32C();
    checksum.update(table);
    String etag = Etags.header(Long.toHexString(checksum.getValue())).toString();
    Response response =
        etag.equals(request.get(HttpHeaderNames.IF_NONE_MATCH))
            ? Response.empty(HttpResponseStatus.NOT_MODIFIED)
            : Response.of(HttpResponseStatus.OK, HttpHeaderValues.TEXT_PLAIN, table);
    return response.add(HttpHeaderNames.ETAG, etag).add(ProxiedRead.ROUTE, ProxiedRead.SAME);
  }

  @Override
  public Response render(Exchange exchange, Refusal refusal) {
    return JobCalls.isOne(exchange.head())
        ? JobCalls.render(direct, exchange, refusal)
        : direct.render(exchange, refusal);
  }

  @Override
  public long countParts(Exchange exchange, byte[] body) {
    return JobCalls.isOne(exchange.head()) ? Json.countParts(body) : 0;
  }
}
