package quarry.meta.bench.lone;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * A node's port, or a proxy.
 *
 * @param name the host that requests name, and that its certificate must be for
 * @param tls null for a connection without TLS
 */
public record Endpoint(InetSocketAddress address, String name, @Nullable SslContext tls) {}
