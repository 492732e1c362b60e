package quarry.meta.client.routing;

import java.util.List;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * The dispatcher's way to nodes. Nothing here blocks. Events arrive on the dispatcher's thread, and
 * never from inside a call to this interface.
 */
public interface Network {
  /** Why a connection to a revoked node ends. */
  String REVOKED_NODE = "that node's credential has been revoked";

  /** Why one ends whose node's certificate is from no authority that this client trusts. */
  String UNKNOWN_AUTHORITY = "its certificate is from another authority";

  /** Starts to connect and greet. */
  Connection open(String address, Events events);

  /** Names more places to try for an address, besides those that its name resolves to. */
  default void hint(String address, List<String> ips) {}

  /**
   * If a seed's name was last found to have several IP addresses, returns for each an address at
   * which {@link #open} reaches only that one.
   */
  default List<String> addressesBehind(String seed) {
    return List.of();
  }

  /** One connection to a node. */
  interface Connection {
    /** Sends the request under the given id, whatever id it carries. Only after {@code onOpen}. */
    void send(long id, Request request);

    /** As {@link #send}, but it may wait this long for later requests to share its packet. */
    default void sendWithin(long nanos, long id, Request request) {
      send(id, request);
    }

    /** Whether so much waits to leave that calls should wait instead, where they can still end. */
    default boolean isFull() {
      return false;
    }

    /** Closes the connection. Later events are ignored. */
    void close();
  }

  /** What happens on one connection. */
  interface Events {
    /** Whether the greeting should say that a write waits, for which a full node makes room. */
    default boolean hasWrite() {
      return false;
    }

    /** Comes just before {@link #onOpen}, if the node names the newest promotion that it holds. */
    default void onGrowth(long historyId, int votersAdded) {}

    void onOpen(String clusterId, String nodeId);

    /** The reply to the request that was sent under this id, whatever id the reply carries. */
    void onReply(long id, Reply reply);

    default void onReply(Reply reply) {
      onReply(reply.getId(), reply);
    }

    /** More of a reply has come, which is not whole yet. */
    default void onArriving() {}

    /** The node's machine has taken the connection, which may now wait its turn for TLS. */
    default void onQueued() {}

    /** The connection ended, or could not be made. */
    void onClosed(String reason);

    /** The node has refused this client's credential for good. {@link #onClosed} follows. */
    default void onDenied(String reason) {}
  }
}
