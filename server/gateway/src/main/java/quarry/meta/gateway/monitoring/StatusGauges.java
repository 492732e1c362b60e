package quarry.meta.gateway.monitoring;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.function.Function;
import quarry.meta.protocol.wire.CatchUpStatus;
import quarry.meta.protocol.wire.DiskStatus;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.RequestRate;
import quarry.meta.protocol.wire.VoterStatus;

/** Shows a node's status as gauges, so that metrics and {@code /v1/status} cannot disagree. */
final class StatusGauges {
  private final MetricSnapshots.Builder out;

  StatusGauges(MetricSnapshots.Builder out) {
    this.out = out;
  }

  void add(NodeStatus status) {
    flag("ready", "1 if the node is ready for its share of the work", status.getReady());
    flag("has_leader", "1 if the node knows of a leader", !status.getLeader().getId().isEmpty());
    gauge("term", "The highest term heard of", status.getTerm());
    gauge("commit_index", "The highest index known to be committed", status.getCommitIndex());
    gauge("applied_index", "The index that reads reflect", status.getAppliedIndex());
    gauge("first_log_index", "The oldest entry still in the log", status.getFirstLogIndex());
    long spanMs =
        status.getFirstLogTimeMs() == 0 ? 0 : status.getLogTimeMs() - status.getFirstLogTimeMs();
    gauge("log_span_seconds", "How far back in time the log goes", Math.max(0, spanMs) / 1e3);
    gauge("log_bytes", "The size of the log on disk", status.getLogBytes());
    gauge("staleness_seconds", "The age of the last good check", status.getStalenessMs() / 1e3);
    gauge("children", "Listeners that the node feeds", status.getChildrenCount());
    gauge("format_level", "The cluster's format level", status.getFormatLevel());
    gauge("clock_seconds", "The node's own wall clock", status.getClockMs() / 1e3);
    flag(
        "forwarding_fails",
        "1 while the JSON and S3 writes that it forwards keep failing",
        !status.getForwardingProblem().isEmpty());
    addUsage(status);
    CatchUpStatus copy = status.getCatchUp();
    long remaining = copy.getTotalBytes() - copy.getCopiedBytes();
    gauge("catch_up_remaining_bytes", "What is left of a checkpoint being copied", remaining);
    if (!status.getRole().equals("listener")) {
      addVoter(status);
    }
  }

  private void addUsage(NodeStatus status) {
    DiskStatus disk = status.getDisk();
    gauge("disk_bytes", "The size of the data folder's file system", disk.getTotalBytes());
    gauge("disk_free_bytes", "The part of it that is free", disk.getFreeBytes());
    gauge("disk_reserve_bytes", "With less than this free, it is short", disk.getReserveBytes());
    flag("disk_short", "1 if the disk is short of space", disk.getShortOfSpace());
    gauge("keys", "Objects in all buckets", status.getKeys());
    rates("credential", status.getBusiestCredentialsList(), name -> Labels.of("credential", name));
    rates("bucket", status.getBusiestBucketsList(), name -> Labels.of("bucket", name));
    rates("proxied", status.getProxiedReadsList(), StatusGauges::bucketAndOutcome);
    if (status.getCertificateExpiresMs() != 0) {
      gauge(
          "certificate_expiry_timestamp_seconds",
          "When the node's certificate expires",
          status.getCertificateExpiresMs() / 1e3);
    }
  }

  private static Labels bucketAndOutcome(String name) {
    int space = name.indexOf(' ');
    return Labels.of("bucket", name.substring(0, space), "outcome", name.substring(space + 1));
  }

  private void rates(String kind, List<RequestRate> rates, Function<String, Labels> labels) {
    GaugeSnapshot.Builder gauge =
        GaugeSnapshot.builder()
            .name("quarry_meta_" + kind + "_requests_per_second")
            .help("Of the busiest few, estimated from a sample");
    for (RequestRate rate : rates) {
      gauge.dataPoint(
          GaugeSnapshot.GaugeDataPointSnapshot.builder()
              .labels(labels.apply(rate.getName()))
              .value(rate.getPerSecond())
              .build());
    }
    out.metricSnapshot(gauge.build());
  }

  private void addVoter(NodeStatus status) {
    boolean leader = status.getRole().equals("leader");
    flag("is_leader", "1 if the voter leads", leader);
    flag("verified", "1 if the voter counts toward a quorum", status.getVerified());
    status.getVotersList().stream()
        .filter(voter -> voter.getId().equals(status.getId()))
        .findFirst()
        .ifPresent(this::addService);
    if (leader) {
      gauge(
          "spare_voters",
          "How many more voters may fail before writes stop",
          status.getSpareVoters());
      flag(
          "refusing_new_keys",
          "1 if the cluster is short of disk space, or its leader of memory",
          !status.getSpaceProblem().isEmpty());
      boolean badClock = !status.getClockProblem().isEmpty();
      flag("clock_problem", "1 if a voter's clock or the log's time is wrong", badClock);
    }
  }

  private void addService(VoterStatus self) {
    flag("voter_slow", "1 if it is clearly slower than most voters", !self.getSlow().isEmpty());
    gauge("voter_network_seconds", "Its round trip to a majority", self.getNetworkMicros() / 1e6);
    gauge("voter_sync_seconds", "How long it takes to sync an entry", self.getSyncMicros() / 1e6);
    gauge("voter_apply_seconds", "How long it takes to apply one", self.getApplyMicros() / 1e6);
  }

  private void flag(String name, String help, boolean value) {
    gauge(name, help, value ? 1 : 0);
  }

  private void gauge(String name, String help, Number value) {
    var point = GaugeSnapshot.GaugeDataPointSnapshot.builder().value(value.doubleValue()).build();
    out.metricSnapshot(
        GaugeSnapshot.builder().name("quarry_meta_" + name).help(help).dataPoint(point).build());
  }
}
