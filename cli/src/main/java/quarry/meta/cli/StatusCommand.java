package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.RequestRate;

@Command(
    description = {
      "Show voters, the leader, the listener tree, lag, and what to do if something is wrong.",
      "Works without a leader, and then exits with 5."
    })
final class StatusCommand extends ClientCommand {
  /** A node answers at once, or is in trouble. */
  @Override
  Duration usualTimeout() {
    return Duration.ofSeconds(3);
  }

  @Override
  int run(QuarryClient client) throws IOException {
    ClusterReport report = new Survey(client.admin()).take(cluster.seeds());
    List<String> unproved = report.isAvailable() ? unprovedMarks(client) : List.of();
    output.print(
        () -> StatusText.of(report, unproved),
        () -> json(report).putPOJO("unprovedMarks", unproved));
    return report.isAvailable() ? ExitCode.OK : ExitCode.UNAVAILABLE;
  }

  /** The rest of the report matters most when reads fail, so their failure does not hide it. */
  private List<String> unprovedMarks(QuarryClient client) {
    try {
      return client.bucketsWithUnprovedMarks();
    } catch (QuarryException e) {
      output.err().println("quarry-meta: cannot look for unproved marks: " + e.getMessage());
      return List.of();
    }
  }

  private static ObjectNode json(ClusterReport report) {
    ObjectNode json =
        Output.object()
            .put("clusterId", report.authority().getClusterId())
            .put("historyId", report.authority().getHistoryId())
            .put("available", report.isAvailable())
            .put("leader", report.leader().orElse(null))
            .put("term", report.authority().getTerm())
            .put("commitIndex", report.authority().getCommitIndex())
            .put("failureTolerance", report.failureTolerance());
    ArrayNode nodes = json.putArray("nodes");
    report.nodes().forEach(node -> nodes.add(json(report, node)));
    addRates(
        json.putArray("busiestCredentials"), report.busiest(NodeStatus::getBusiestCredentialsList));
    addRates(json.putArray("busiestBuckets"), report.busiest(NodeStatus::getBusiestBucketsList));
    addRates(json.putArray("proxiedReads"), report.busiest(NodeStatus::getProxiedReadsList));
    report.advice().forEach(json.putArray("advice")::add);
    return json;
  }

  private static void addRates(ArrayNode json, List<RequestRate> rates) {
    rates.forEach(
        rate -> json.addObject().put("name", rate.getName()).put("perSecond", rate.getPerSecond()));
  }

  private static ObjectNode json(ClusterReport report, Survey.Node node) {
    NodeStatus status = node.status();
    ObjectNode json =
        Output.object()
            .put("id", node.id())
            .put("address", node.address())
            .put("voter", node.voter())
            .put("answered", status != null)
            .put("ready", node.isReady())
            .put("problem", node.problem());
    if (status == null) {
      return json;
    }
    json.put("role", status.getRole())
        .put("appliedIndex", status.getAppliedIndex())
        .put("firstLogIndex", status.getFirstLogIndex())
        .put("firstLogTimeMs", status.getFirstLogTimeMs())
        .put("lag", report.lag(status))
        .put("stalenessMs", status.getStalenessMs());
    if (node.voter()) {
      json.put("verified", status.getVerified())
          .put("joining", report.isJoining(node))
          .put("slow", report.slowParts(node));
    } else {
      json.put("parent", status.getParent());
    }
    if (status.hasCatchUp()) {
      json.putObject("catchUp")
          .put("source", status.getCatchUp().getSource())
          .put("copiedBytes", status.getCatchUp().getCopiedBytes())
          .put("totalBytes", status.getCatchUp().getTotalBytes());
    }
    return json;
  }
}
