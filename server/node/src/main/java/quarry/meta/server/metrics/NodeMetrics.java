package quarry.meta.server.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.consensus.replica.Replica;
import quarry.meta.listenerstore.RunStore;
import quarry.meta.listenerstore.io.ProcessMemory;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.requests.RequestCounters;
import quarry.meta.requests.ranges.RangeOwnership;
import quarry.meta.server.state.Auditor;
import quarry.meta.storage.ReplicaStorage;
import quarry.meta.storage.runs.ListenerStore;

/** The metrics that are not part of the node's status. A scrape never waits for the core thread. */
public final class NodeMetrics {
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Sample(long nanos, ReplicaStatus.Counters totals) {}

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Replica replica;
  private volatile Sample sample;

  /** Called before the core thread starts polling. */
  public NodeMetrics(Replica replica) {
    this.replica = replica;
    this.sample = new Sample(System.nanoTime(), replica.status().counters());
    registerTraffic();
    counter("cpu_seconds", "CPU time used by the process", NodeMetrics::cpuSeconds);
    gauge("heap_bytes", "Heap in use", NodeMetrics::heapBytes);
    gauge("memory_ratio", "Resident memory against its limit", NodeMetrics::memoryRatio);
  }

  public PrometheusRegistry registry() {
    return registry;
  }

  /** Called on the core thread after each poll. */
  public void poll() {
    long now = System.nanoTime();
    if (now - sample.nanos() >= SAMPLE_NANOS) {
      sample = new Sample(now, replica.status().counters());
    }
  }

  public void register(RequestCounters requests, Auditor auditor, LongSupplier peerBytes) {
    counter("reads", "Reads let through the gate", requests.reads::sum);
    counter(
        "uncached_reads",
        "Reads that waited for the disk or a worker",
        requests.uncachedReads::sum);
    counter("refused_reads", "Reads refused for lag or overload", requests.refusedReads::sum);
    counter("writes", "Writes answered as leader", requests.writes::sum);
    counter(
        "refused_writes",
        "Writes refused as leader, or forwarded in vain",
        requests.refusedWrites::sum);
    counter("peer_sent_bytes", "Bytes sent to other nodes", peerBytes::getAsLong);
    gauge("audited_index", "Index of the last clean audit, or 0", auditor::auditedIndex);
    counter("unfinished_audits", "Audits that ended without a verdict", auditor::unfinished);
  }

  public void register(ReplicaStorage storage) {
    gauge(
        "index_memory_ratio",
        "Indexes and filters against their room",
        () -> storage.store().indexShare());
    gauge("store_bytes", "The store's live files", () -> storage.store().bytes());
    gauge("merge_backlog_ratio", "At 1, writes wait for merges", () -> storage.store().backlog());
    PagePool pool = storage.pool();
    if (pool == null) {

      return;
    }
    Supplier<RunStore.Usage> usage = () -> ((ListenerStore) storage.store()).usage();
    gauge("pool_bytes", "Memory for the store's pages", pool::capacityBytes);
    gauge("pool_used_bytes", "The part of it in use", pool::usedBytes);
    counter("pages_read", "Pages read from the disk, by merges too", pool.pagesRead()::sum);
    counter("pages_fetched", "Pages that stats and listings waited for", pool.pagesFetched()::sum);

    gauge(
        "store_dead_bytes",
        "Other files, which pins or merges hold",
        () -> usage.get().deadBytes());
    counter("store_written_bytes", "Bytes written by merges", () -> usage.get().writtenBytes());
    counter("store_changes", "Rows put or deleted", () -> usage.get().changes());
  }

  public void register(RangeOwnership ranges) {
    gauge("routed_ranges", "Key ranges by which reads are routed, or 0", ranges::routedRanges);
    gauge("kept_ranges", "Those that this listener keeps in memory", ranges::keptRanges);
    counter("range_fetches", "Maps of key ranges that clients asked for", ranges::fetches);
  }

  public void register(Budget budget) {
    BudgetLimits limits = budget.limits();
    gauge("budget_bytes", "Memory for requests and replies", limits::bytes);
    gauge("budget_used_bytes", "The part of it in use", budget::usedBytes);
    gauge("connections", "Accepted connections", budget::connections);
    gauge("max_connections", "The most that are kept", limits::connections);
    counter("budget_refusals", "Requests and connections refused for room", budget::refusals);
    counter("budget_evictions", "Connections closed as slow, or for room", budget::evictions);
  }

  private void registerTraffic() {
    counter("checks", "Read checks started", () -> totals().checksStarted());
    counter("parent_changes", "Parents that have fed it", () -> totals().parentChanges());
    counter("relayed_bytes", "Entry bytes passed to children", () -> totals().relayedBytes());
    counter("snapshot_sent_bytes", "Checkpoint bytes sent", () -> totals().checkpointBytesSent());
    counter(
        "snapshot_received_bytes",
        "Checkpoint bytes received",
        () -> totals().checkpointBytesReceived());
    counter("snapshots_installed", "Checkpoints installed", () -> totals().checkpointsInstalled());
  }

  private ReplicaStatus.Counters totals() {
    return sample.totals();
  }

  private void gauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name("quarry_meta_" + name)
        .help(help)
        .callback(out -> out.call(value.getAsDouble()))
        .register(registry);
  }

  private void counter(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name("quarry_meta_" + name + "_total")
        .help(help)
        .callback(out -> out.call(value.getAsDouble()))
        .register(registry);
  }

  private static double cpuSeconds() {
    return ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .map(t -> t.toNanos() / 1e9)
        .orElse(0.0);
  }

  private static double memoryRatio() {
    return (double) ProcessMemory.residentBytes() / ProcessMemory.limitBytes();
  }

  private static double heapBytes() {
    return (double) ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
