package quarry.meta.gateway;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.forward.StoreClient;

/**
 * What a node's S3 port needs in order to serve the proxy.
 *
 * @param store null if the node forwards nothing, and knows no proxy's secret
 * @param rangeOwners gives the table by which the proxy routes, and never blocks
 */
public record ProxySupport(
    @Nullable StoreClient store, ProxyCounter counter, Supplier<byte[]> rangeOwners) {
  static final ProxySupport NONE = new ProxySupport(null, (_, _) -> {}, () -> new byte[0]);

  /** Returns null unless the secret is a proxy's. */
  public @Nullable StoreClient storeFor(String secret) {
    return store != null && store.isProxysSecret(secret) ? store : null;
  }
}
