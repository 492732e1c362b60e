package quarry.meta.gateway.forward;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a listener forwards reads, and for whom.
 *
 * @param store the store's own endpoint, and not the proxy's
 * @param storeCa the file with the authority of the store's certificate; by default, the JVM's
 * @param proxySecrets a proxy must show one of them. There are two while one replaces the other
 */
public record ForwardingConfig(URI store, @Nullable String storeCa, List<String> proxySecrets) {
  /** Its name in a node's folder of credentials. */
  public static final String FILE = "forwarding.json";

  public ForwardingConfig {
    require(
        store != null && store.getHost() != null && store.getRawPath().matches("/?"),
        "\"store\" must be a URL with no path, such as https://quarry.example.com");
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(store.getHost());
    require(
        "https".equals(store.getScheme())
            || ("http".equals(store.getScheme()) && literal != null && literal.isLoopbackAddress()),
        "\"store\" must begin with https://, unless it is a loopback address");
    require(
        proxySecrets != null
            && !proxySecrets.isEmpty()
            && proxySecrets.stream().allMatch(each -> each != null && each.matches("\\w{32,128}")),
        "\"proxySecrets\" must list secrets of 32 to 128 letters and digits");
    proxySecrets = List.copyOf(proxySecrets);
  }

  /** An error never quotes the text, which holds secrets. */
  public static ForwardingConfig parse(String json) throws IOException {
    try {
      ForwardingConfig config = new JsonMapper().readValue(json, ForwardingConfig.class);
      if (config != null) {
        return config;
      }
    } catch (JsonProcessingException e) {
      if (e.getCause() instanceof IllegalArgumentException invalid) {
        throw new IOException(FILE + ": " + invalid.getMessage(), invalid);
      }
    }
    throw new IOException(
        FILE + " must hold one JSON object, with store, proxySecrets and perhaps storeCa");
  }

  boolean usesTls() {
    return store.getScheme().equals("https");
  }

  /** Without the brackets of an IPv6 address. */
  String host() {
    return store.getHost().replace("[", "").replace("]", "");
  }

  int port() {
    return store.getPort() >= 0 ? store.getPort() : usesTls() ? 443 : 80;
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }

  @Override
  public String toString() {
    return "ForwardingConfig[" + store + ", secrets hidden]";
  }
}
