package quarry.meta.ledgerview.host;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.View;

/** A running mirror's Prometheus metrics, each labelled by view. Thread-safe. */
public final class MirrorMetrics {
  private static final String PREFIX = "quarry_ledgerview_";

  /** A view's state, and what to add to this machine's clock to get the store's. */
  private record Seen(ViewState state, long clockOffsetMs) {}

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Map<String, Seen> states = new ConcurrentHashMap<>();
  private final Counter changes = counter("changes", "Changes from the log that were committed");
  private final Counter failures = counter("failures", "Failures of the source, database or view");
  private final Counter builds = counter("builds", "Builds that the mirror itself found necessary");
  private final Histogram commitLag =
      Histogram.builder()
          .name(PREFIX + "commit_lag_seconds")
          .help("From the oldest write in a transaction to its commit")
          .labelNames("view")
          .classicOnly()
          .classicUpperBounds(.025, .05, .075, .1, .15, .25, .5, 1, 2.5, 10, 60)
          .register(registry);

  private final Counter closedPeriods =
      Counter.builder()
          .name(PREFIX + "closed_periods")
          .help("Billing periods that this mirror has closed")
          .labelNames("view", "complete")
          .register(registry);

  private final Gauge lastIncomplete =
      Gauge.builder()
          .name(PREFIX + "last_incomplete_period_timestamp_seconds")
          .help("The end of the database's newest incomplete billing period, or 0")
          .labelNames("view")
          .register(registry);

  /** Each view shows as not following from the start, so that an alert can fire on that. */
  public MirrorMetrics(List<View> views) {
    for (View view : views) {
      add(view.table().name());
      if (view instanceof BucketUsage) {
        add(PeriodUsage.VIEW);
        closed(0, 0);
      }
    }
    gauge("applied_index", "The index that the view equals", ViewStatus::index);
    gauge("lag_entries", "Entries behind the source", s -> orNaN(s.lagEntries()));
    gauge("lag_seconds", "The age of what the view shows", s -> orNaN(s.lagMs()) / 1e3);
    gauge("following", "1 if built and committing", s -> s.state().equals("following") ? 1 : 0);
    gauge("building", "1 while a build is under way", s -> s.build() == null ? 0 : 1);
    gauge("build_objects", "Objects scanned", s -> s.build() == null ? 0 : s.build().objects());
    gauge(
        "build_expected_objects",
        "About how many objects the build will scan",
        s -> s.build() == null ? 0 : s.build().expectedObjects());
  }

  private void add(String view) {
    loaded(view, ViewState.EMPTY);
    List.of(changes, failures, builds).forEach(counter -> counter.initLabelValues(view));
  }

  /** Serves {@code /metrics} until the result is closed. */
  public Closeable serve(String host, int port) throws IOException {
    return HTTPServer.builder().hostname(host).port(port).registry(registry).buildAndStart();
  }

  void loaded(String view, ViewState state) {
    states.put(view, new Seen(state, state.readAtMs() - System.currentTimeMillis()));
  }

  void advanced(String view, ViewState state) {
    states.computeIfPresent(view, (_, seen) -> new Seen(state, seen.clockOffsetMs));
  }

  void committed(String view, int changeCount, long lagMs) {
    changes.labelValues(view).inc(changeCount);
    commitLag.labelValues(view).observe(lagMs / 1e3);
  }

  void closed(long complete, long incomplete) {
    closedPeriods.labelValues(PeriodUsage.VIEW, "true").inc(complete);
    closedPeriods.labelValues(PeriodUsage.VIEW, "false").inc(incomplete);
  }

  void lastIncompletePeriodEnded(long endMs) {
    lastIncomplete.labelValues(PeriodUsage.VIEW).set(endMs / 1e3);
  }

  void failed(String view) {
    failures.labelValues(view).inc();
  }

  void buildStarted(String view) {
    builds.labelValues(view).inc();
  }

  private static double orNaN(@Nullable Long value) {
    return value == null ? Double.NaN : value;
  }

  private Counter counter(String name, String help) {
    return Counter.builder().name(PREFIX + name).help(help).labelNames("view").register(registry);
  }

  private void gauge(String name, String help, ToDoubleFunction<ViewStatus> value) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames("view")
        .callback(
            gauge -> {
              long nowMs = System.currentTimeMillis();
              states.forEach(
                  (view, seen) -> {
                    ViewStatus status = ViewStatus.of(view, seen.state, nowMs + seen.clockOffsetMs);
                    gauge.call(value.applyAsDouble(status), view);
                  });
            })
        .register(registry);
  }
}
