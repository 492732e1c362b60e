package quarry.meta.server.metrics;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import quarry.meta.gateway.ProxyCounter;
import quarry.meta.protocol.wire.RequestRate;

/** Counts the proxy's reads exactly by outcome, and by bucket for the busiest few. Thread-safe. */
public final class ProxyMetrics implements ProxyCounter {
  private static final Pattern BUCKET = Pattern.compile("[a-z0-9.-]{3,63}");

  private final Map<Outcome, CounterDataPoint> reads = new EnumMap<>(Outcome.class);
  private final CounterDataPoint replied;
  private final CounterDataPoint failed;
  private final BusiestNames busiest = new BusiestNames(System::nanoTime);

  public ProxyMetrics(PrometheusRegistry registry) {
    Counter byOutcome =
        Counter.builder()
            .name("quarry_meta_proxied_reads_total")
            .help("Reads from the proxy: answered here, or why not")
            .labelNames("outcome")
            .withoutExemplars()
            .register(registry);
    for (Outcome outcome : Outcome.values()) {
      reads.put(outcome, byOutcome.labelValues(outcome.toString()));
    }
    Counter forwarded =
        Counter.builder()
            .name("quarry_meta_forwarded_reads_total")
            .help("Reads that the proxy left to this node to ask of the store")
            .labelNames("result")
            .withoutExemplars()
            .register(registry);
    replied = forwarded.labelValues("replied");
    failed = forwarded.labelValues("failed");
  }

  @Override
  public void countRead(String bucket, Outcome outcome) {
    Objects.requireNonNull(reads.get(outcome)).inc();
    busiest.count(bucket, name -> (BUCKET.matcher(name).matches() ? name : "-") + ' ' + outcome);
  }

  @Override
  public void countForwarded(boolean hasReply) {
    (hasReply ? replied : failed).inc();
  }

  /** Each name is a bucket, a space and an outcome. */
  public List<RequestRate> busiest() {
    return busiest.top();
  }
}
