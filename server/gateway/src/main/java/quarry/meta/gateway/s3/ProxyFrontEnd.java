package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpHeaders;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.ProxyCounter;
import quarry.meta.gateway.forward.HopHeaders;
import quarry.meta.gateway.forward.StoreClient;
import quarry.meta.gateway.http.Admission;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.FrontEnd;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;

/**
 * Treats each request from the proxy as a {@link ProxiedRead}, and passes the others on.
 *
 * @param store null if this node forwards nothing
 */
public record ProxyFrontEnd(
    S3FrontEnd direct, String nodeId, @Nullable StoreClient store, ProxyCounter counter)
    implements FrontEnd {
  @Override
  public Admission admit(Exchange exchange) {
    HttpHeaders headers = exchange.head().headers();
    if (headers.contains(HopHeaders.FORWARDED)) {
      throw new Refusal(508, "LoopDetected", "a listener forwarded this request to the store");
    }
    String proxy = headers.get(ProxiedRead.PROXY);
    return proxy == null || headers.contains(S3FrontEnd.WHICH_CLUSTER)
        ? direct.admit(exchange)
        : new ProxiedRead(this, exchange, proxy).admit();
  }

  @Override
  public Response render(Exchange exchange, Refusal refusal) {
    return direct.render(exchange, refusal);
  }
}
