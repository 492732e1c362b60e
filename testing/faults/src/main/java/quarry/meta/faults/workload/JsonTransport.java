package quarry.meta.faults.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.StringReader;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.CredentialFolder;
import quarry.meta.client.QuarryException;
import quarry.meta.faults.history.History;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.security.AccessKeys;
import quarry.meta.security.Authority;

/** Posts to the JSON API once, as any HTTP caller would. Thread-safe. */
final class JsonTransport implements AutoCloseable {
  /** The message of the exception for a 504, which promises more than silence does. */
  static final String GATEWAY_TIMEOUT = "504";

  private final HttpClient http;
  private final @Nullable Path credentials;
  private volatile @Nullable String token;

  JsonTransport(@Nullable Path credentials) throws IOException {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (credentials != null) {
      builder.sslContext(trusting(new CredentialFolder(credentials)));
    }
    this.credentials = credentials;
    token = tokenIn(credentials);
    http = builder.build();
  }

  /** Takes the token that its folder has now, and returns whether that is a new one. */
  boolean reloadToken() throws IOException {
    String old = token;
    token = tokenIn(credentials);
    return !Objects.equals(old, token);
  }

  private static @Nullable String tokenIn(@Nullable Path credentials) throws IOException {
    Properties secrets = new Properties();
    if (credentials != null) {
      String text = new CredentialFolder(credentials).readSecret(Authority.KEYS_FILE);
      secrets.load(new StringReader(text));
    }
    return secrets.getProperty("QUARRY_META_TOKEN");
  }

  /** Whom the cluster takes for the author of its writes. A short key carries no name. */
  String author(String credential) {
    String accessKey = token == null ? "" : AccessKeys.accessKeyIn(token);
    return AccessKeys.fingerprintIn(accessKey).isEmpty() ? accessKey : credential;
  }

  /** Throws a {@link QuarryException} for an error, and for silence. */
  JsonNode post(String node, String operation, Map<String, Object> fields, Duration timeout) {
    return post(node, operation, fields, timeout, null);
  }

  JsonNode post(
      String node,
      String operation,
      Map<String, Object> fields,
      Duration timeout,
      @Nullable String idempotencyKey) {
    try {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(url(node, operation))
              .timeout(timeout)
              .header("Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofByteArray(History.JSON.writeValueAsBytes(fields)));
      if (idempotencyKey != null) {
        request.header("Idempotency-Key", idempotencyKey);
      }
      if (token != null) {
        request.header("Authorization", "Bearer " + token);
      }
      JsonNode reply = History.JSON.readTree(send(request.build()).body());
      if (reply.has("error")) {
        throw failure(code(reply.get("error").asText()), reply.path("index").asLong());
      }
      return reply;
    } catch (JsonProcessingException e) {
      throw failure(ErrorCode.INTERNAL, 0);
    }
  }

  /** Sends to either HTTP port. Throws a {@link QuarryException} for a 504, and for silence. */
  HttpResponse<String> send(HttpRequest request) {
    try {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() == 504) {
        throw gatewayTimeout();
      }
      return response;
    } catch (ConnectException e) {
      throw failure(ErrorCode.UNAVAILABLE, 0);
    } catch (IOException e) {
      throw failure(ErrorCode.OUTCOME_UNKNOWN, 0);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw failure(ErrorCode.OUTCOME_UNKNOWN, 0);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private URI url(String node, String operation) {
    InetSocketAddress address = Addresses.parse(node);
    String scheme = token == null ? "http" : "https";
    return URI.create(
        "%s://%s:%d/v1/%s"
            .formatted(scheme, address.getHostString(), address.getPort() + 1, operation));
  }

  /** An error that the workload should never meet counts as an internal one. */
  private static ErrorCode code(String error) {
    if (error.equals("Unauthorized")) {
      return ErrorCode.ACCESS_DENIED;
    }
    String name = error.replaceAll("(?<=.)([A-Z])", "_$1").toUpperCase(Locale.ROOT);
    boolean known = ErrorCode.getDescriptor().findValueByName(name) != null;
    return known ? ErrorCode.valueOf(name) : ErrorCode.INTERNAL;
  }

  static QuarryException gatewayTimeout() {
    return QuarryException.of(Replies.error(ErrorCode.OUTCOME_UNKNOWN, GATEWAY_TIMEOUT));
  }

  static QuarryException failure(ErrorCode code, long index) {
    return QuarryException.of(Reply.newBuilder().setError(code).setIndex(index).build());
  }

  private static SSLContext trusting(CredentialFolder folder) throws IOException {
    try {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      authorities.setCertificateEntry("cluster", folder.authority());
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(authorities);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot trust the authority in " + folder.path(), e);
    }
  }
}
