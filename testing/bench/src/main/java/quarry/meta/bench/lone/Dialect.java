package quarry.meta.bench.lone;

import io.netty.channel.ChannelPipeline;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** How reads and their answers are written on a connection. For one thread. */
public interface Dialect {
  /** Adds the handlers that send this dialect's messages, and that yield each response whole. */
  void install(ChannelPipeline pipeline);

  /** What a new connection sends, and must have a response to, before its first read. */
  default @Nullable Object greeting() {
    return null;
  }

  /** Throws if the response to the greeting is a refusal. */
  default void requireWelcome(Object response) throws IOException {}

  Object message(Request read, Endpoint to);

  Reply reply(Request read, Object response) throws IOException;

  /** Whether the connection may take another read after this response. */
  default boolean staysOpen(Object response) {
    return true;
  }
}
