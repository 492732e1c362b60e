package quarry.meta.cli;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.CatchUpStatus;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.RequestRate;

/** Draws a report for a terminal, with each listener under the node that feeds it. */
final class StatusText {
  private static final int NAMED_BUCKETS = 10;

  private final ClusterReport report;
  private final TextTable table = new TextTable();
  private final Set<String> drawn = new HashSet<>();
  private final Map<String, List<Survey.Node>> children;

  private StatusText(ClusterReport report) {
    this.report = report;
    this.children = report.listeners().stream().collect(Collectors.groupingBy(StatusText::parent));
  }

  static String of(ClusterReport report, List<String> unprovedMarks) {
    return new StatusText(report).draw(unprovedMarks);
  }

  private String draw(List<String> unprovedMarks) {
    table.row("NODE", "ADDRESS", "ROLE", "APPLIED", "LAG", "LOG", "STATE");
    // Voters come first, so only listeners without a living parent start a tree of their own.
    report.nodes().forEach(node -> drawTree(node, 0));
    StringBuilder text = new StringBuilder(summary()).append("\n\n").append(table);
    text.append(busiest("credentials", report.busiest(NodeStatus::getBusiestCredentialsList)));
    text.append(busiest("buckets", report.busiest(NodeStatus::getBusiestBucketsList)));
    text.append(busiest("reads from the proxy", report.busiest(NodeStatus::getProxiedReadsList)));
    List<String> advice = new ArrayList<>(report.advice());
    if (!unprovedMarks.isEmpty()) {
      advice.add(adviceOnMarks(unprovedMarks));
    }
    text.append(advice.isEmpty() ? "" : "\n");
    advice.forEach(line -> text.append("\n! ").append(Texts.escape(line)));
    return text.toString();
  }

  private static String adviceOnMarks(List<String> buckets) {
    return ("Listeners answer for buckets whose mark nobody has proved: %s%s. Run 'update-bucket"
            + " BUCKET' with '--complete --store URL', or with '--complete=false'.")
        .formatted(
            buckets.stream().limit(NAMED_BUCKETS).collect(Collectors.joining(", ")),
            buckets.size() > NAMED_BUCKETS
                ? " and %,d more, which --json lists".formatted(buckets.size() - NAMED_BUCKETS)
                : "");
  }

  private static String busiest(String what, List<RequestRate> rates) {
    return rates.isEmpty()
        ? ""
        : rates.stream()
            .limit(5)
            .map(
                rate -> "%s (%,.0f/s)".formatted(Texts.escape(rate.getName()), rate.getPerSecond()))
            .collect(Collectors.joining(", ", "\n\nBusiest " + what + ": ", ""));
  }

  private String summary() {
    NodeStatus authority = report.authority();
    int tolerance = report.failureTolerance();
    long ready = report.listeners().stream().filter(Survey.Node::isReady).count();
    return new TextTable()
        .row("Cluster", authority.getClusterId())
        .row("Leader", report.leader().orElse("none") + " (term " + authority.getTerm() + ")")
        .row("Committed", authority.getCommitIndex())
        .row(
            "Voters",
            report.voters().size()
                + (tolerance < 0 ? "; no quorum" : "; " + tolerance + " more may fail"))
        .row(
            "Listeners",
            report.listeners().isEmpty()
                ? "none is connected, so the voters answer every read"
                : ready + " of " + report.listeners().size() + " ready")
        .toString();
  }

  private void drawTree(Survey.Node node, int depth) {
    if (!drawn.add(node.id())) {
      return;
    }
    String name = "  ".repeat(depth) + node.id();
    NodeStatus status = node.status();
    if (status == null) {
      table.row(
          name, node.address(), node.voter() ? "voter" : "listener", "-", "-", "-", "no answer");
    } else {
      table.row(
          name,
          node.address(),
          status.getRole(),
          status.getAppliedIndex(),
          report.lag(status),
          logSpan(status),
          state(node, status));
    }
    children.getOrDefault(node.id(), List.of()).forEach(child -> drawTree(child, depth + 1));
  }

  /** How far back its log goes, rounded down. */
  private static String logSpan(NodeStatus status) {
    if (status.getFirstLogTimeMs() == 0) {
      return "-";
    }
    long seconds = Math.max(0, status.getLogTimeMs() - status.getFirstLogTimeMs()) / 1000;
    return seconds < 120
        ? seconds + "s"
        : seconds < 7200 ? seconds / 60 + "m" : seconds / 3600 + "h";
  }

  private String state(Survey.Node node, NodeStatus status) {
    if (status.hasCatchUp()) {
      CatchUpStatus copy = status.getCatchUp();
      if (copy.getSource().isEmpty()) {
        return "waiting for a checkpoint";
      }
      return "copying from %s: %d%% of %,d MiB"
          .formatted(
              copy.getSource(),
              100 * copy.getCopiedBytes() / Math.max(1, copy.getTotalBytes()),
              copy.getTotalBytes() >> 20);
    } else if (report.isJoining(node)) {
      return "joining";
    } else if (node.voter() && !status.getVerified()) {
      return "unverified";
    }
    return status.getReady() ? "ready" : "not ready";
  }

  private static String parent(Survey.Node node) {
    return node.status() == null ? "" : node.status().getParent();
  }
}
