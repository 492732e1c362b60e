package quarry.meta.gateway.http;

import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/**
 * A request that has been read to its end. It holds no pooled memory, so it needs no release.
 *
 * @param head the request line and headers
 * @param body the whole body, as sent
 * @param refusal why it cannot be served, if that was clear while reading it
 */
record Received(HttpRequest head, byte[] body, @Nullable Refusal refusal) {}
