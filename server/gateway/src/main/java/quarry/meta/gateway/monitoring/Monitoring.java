package quarry.meta.gateway.monitoring;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.function.Consumer;
import quarry.meta.gateway.Credentials;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;
import quarry.meta.gateway.json.BearerAuth;
import quarry.meta.gateway.json.Json;
import quarry.meta.protocol.wire.GetStatus;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.Request;

/** The pages of the HTTP port. None of them needs a leader. Thread-safe. */
public final class Monitoring {
  private static final String LIVENESS = "/healthz";
  private static final String READINESS = "/readyz";
  private static final Request OWN_STATUS = statusRequest(false);
  private static final Request TREE_STATUS = statusRequest(true);
  private static final Credentials.Rights PROBE = Credentials.Rights.of(null, OWN_STATUS::equals);

  private final Credentials credentials;
  private final PrometheusRegistry registry;

  public Monitoring(Credentials credentials, PrometheusRegistry registry) {
    this.credentials = credentials;
    this.registry = registry;
  }

  /** Returns what answers a GET of each path. */
  public Map<String, Consumer<Exchange>> pages() {
    return Map.of(
        "/v1/status",
        this::status,
        "/metrics",
        this::metrics,
        "/v1/targets",
        this::targets,
        LIVENESS,
        exchange -> probe(exchange, false),
        READINESS,
        exchange -> probe(exchange, true),
        "/",
        new Asset("status.html", "text/html"),
        "/status.css",
        new Asset("status.css", "text/css"),
        "/status.js",
        new Asset("status.js", "text/javascript"));
  }

  private void status(Exchange exchange) {
    exchange.grant(BearerAuth.rights(exchange, credentials));
    String query = new QueryStringDecoder(exchange.head().uri()).rawQuery();
    if (!query.isEmpty() && !query.equals("tree=true")) {
      throw Refusal.invalidArgument("the only parameter is tree=true");
    }
    exchange.call(
        query.isEmpty() ? OWN_STATUS : TREE_STATUS,
        body ->
            exchange.respond(
                Json.response(
                    HttpResponseStatus.OK,
                    out -> Json.writeFields(out, NodeStatus.parseFrom(body)))));
  }

  private void metrics(Exchange exchange) {
    exchange.grant(BearerAuth.rights(exchange, credentials));
    exchange.call(OWN_STATUS, body -> exchange.respond(scrape(NodeStatus.parseFrom(body))));
  }

  private void targets(Exchange exchange) {
    exchange.grant(BearerAuth.rights(exchange, credentials));
    exchange.call(
        TREE_STATUS, body -> exchange.respond(ScrapeTargets.of(NodeStatus.parseFrom(body))));
  }

  private Response scrape(NodeStatus status) throws IOException {
    MetricSnapshots.Builder metrics = MetricSnapshots.builder();
    registry.scrape().forEach(metrics::metricSnapshot);
    new StatusGauges(metrics).add(status);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, metrics.build());
    return Response.of(
        HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  static boolean isProbe(String uri) {
    return uri.equals(LIVENESS) || uri.equals(READINESS);
  }

  /** Load balancers show no token, so a probe needs none and tells nothing but yes or no. */
  private static void probe(Exchange exchange, boolean mustBeReady) {
    exchange.grant(PROBE);
    exchange.call(
        OWN_STATUS,
        body -> {
          if (mustBeReady && !NodeStatus.parseFrom(body).getReady()) {
            throw new Refusal(503, "Unavailable", "the node is not ready; /v1/status says why");
          }
          exchange.respond(
              Json.response(HttpResponseStatus.OK, out -> out.writeBooleanField("ok", true)));
        });
  }

  private static Request statusRequest(boolean tree) {
    return Request.newBuilder().setGetStatus(GetStatus.newBuilder().setTree(tree)).build();
  }
}
