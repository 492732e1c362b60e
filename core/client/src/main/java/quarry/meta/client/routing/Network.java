package quarry.meta.client.routing;

import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * The dispatcher's way to nodes. Nothing here blocks. Events arrive on the dispatcher's thread, and
 * never from inside a call to this interface.
 */
public interface Network {
  /** Starts to connect and greet. */
  Connection open(String address, Events events);

  /** One connection to a node. */
  interface Connection {
    /** Sends the request under the given id, whatever id it carries. Only after {@code onOpen}. */
    void send(long id, Request request);

    /** Closes the connection. Later events are ignored. */
    void close();
  }

  /** What happens on one connection. */
  interface Events {
    void onOpen(String clusterId);

    void onReply(Reply reply);

    /** The connection ended, or could not be made. */
    void onClosed(String reason);
  }
}
