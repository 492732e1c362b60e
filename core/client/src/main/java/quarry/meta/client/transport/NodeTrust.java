package quarry.meta.client.transport;

import io.netty.handler.ssl.SslContext;
import java.util.Set;
import java.util.function.Supplier;

/** TLS for calling nodes, with what is known of the revoked ones. Thread-safe. */
public interface NodeTrust extends Supplier<SslContext> {
  /** The cluster that a node's certificate must name, since an authority may sign for several. */
  String clusterId();

  /** The key ids that are revoked. Never blocks. */
  Set<String> revoked();

  /** Takes a list from any node, if the authority signed it. Never blocks. */
  void offer(String signedList);

  /** Takes up what has been copied into the credential folder. May block. */
  void reread();

  /**
   * Whether links other than the client's go by these revocations, as a node's do. The client must
   * then ask for new ones even while it has no calls.
   */
  default boolean guardsOtherLinks() {
    return false;
  }
}
