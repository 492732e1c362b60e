package quarry.meta.faults.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import quarry.meta.client.QuarryException;
import quarry.meta.launcher.ClusterFile.S3Credentials;
import quarry.meta.launcher.RequestSigner;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Signs and sends an S3 request once. An SDK would retry by itself, and add its weight to every
 * installation. Thread-safe.
 */
record S3Transport(Wire wire, S3Credentials keys) {
  /** One version of HTTP. */
  interface Wire {
    /** Throws for silence. */
    Response exchange(
        String method, URI uri, Map<String, String> headers, String body, Duration timeout);
  }

  record Response(int statusCode, HttpHeaders headers, String body) {}

  /** The path must need no escaping, and the headers' names are in lower case. */
  record Request(
      String method,
      String path,
      Map<String, String> parameters,
      Map<String, String> headers,
      String body) {}

  static Wire http1(JsonTransport http) {
    return (method, uri, headers, body, timeout) -> {
      HttpRequest.Builder out =
          HttpRequest.newBuilder(uri)
              .timeout(timeout)
              .method(method, HttpRequest.BodyPublishers.ofString(body));
      headers.forEach(out::header);
      HttpResponse<String> response = http.send(out.build());
      return new Response(response.statusCode(), response.headers(), response.body());
    };
  }

  /** Throws for an error, and for silence. */
  Response send(String node, Request request, Duration timeout) {
    InetSocketAddress address = Addresses.parse(node);
    String host = address.getHostString() + ":" + (address.getPort() + 2);
    String query =
        new TreeMap<>(request.parameters)
            .entrySet().stream()
                .map(each -> each.getKey() + "=" + URLEncoder.encode(each.getValue(), UTF_8))
                .collect(joining("&"));
    URI uri = URI.create("http://" + host + request.path + (query.isEmpty() ? "" : "?" + query));
    Response response =
        wire.exchange(
            request.method, uri, signedHeaders(host, query, request), request.body, timeout);
    if (response.statusCode() < 300) {
      return response;
    } else if (response.statusCode() == 504) {
      throw response.body().contains(Replies.AMBIGUOUS_RETRY.getMessage())
          ? QuarryException.of(Replies.AMBIGUOUS_RETRY)
          : JsonTransport.gatewayTimeout();
    }
    ErrorCode code =
        switch (response.statusCode()) {
          case 404 -> ErrorCode.NO_SUCH_KEY;
          case 412, 421 -> ErrorCode.PRECONDITION_FAILED;
          case 503 -> ErrorCode.UNAVAILABLE;
          default -> ErrorCode.INTERNAL;
        };
    throw JsonTransport.failure(code, index(response));
  }

  static long index(Response response) {
    return response.headers().firstValueAsLong("x-quarry-index").orElse(0);
  }

  private Map<String, String> signedHeaders(String host, String query, Request request) {
    SortedMap<String, String> headers = new TreeMap<>(request.headers);
    headers.put("host", host);
    String bodyHash = RequestSigner.hash("SHA-256", request.body);
    new RequestSigner(keys).sign(request.method, request.path, query, headers, bodyHash);
    // The HTTP client sets it.
    headers.remove("host");
    return headers;
  }
}
