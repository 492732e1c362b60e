package quarry.meta.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.RequestRate;
import quarry.meta.protocol.wire.VoterStatus;

/**
 * What a survey found, and what follows from it.
 *
 * @param authority the answer that membership and the commit index are taken from
 */
record ClusterReport(NodeStatus authority, List<Survey.Node> nodes) {
  /** Well above the time that a survey takes. */
  private static final long MAX_CLOCK_GAP_MS = 60_000;

  Optional<String> leader() {
    return authority.getRole().equals("leader") ? Optional.of(authority.getId()) : Optional.empty();
  }

  List<Survey.Node> voters() {
    return nodes.stream().filter(Survey.Node::voter).toList();
  }

  List<Survey.Node> listeners() {
    return nodes.stream().filter(node -> !node.voter()).toList();
  }

  /** How many entries a node is behind. Nodes answer at slightly different moments. */
  long lag(NodeStatus status) {
    return Math.max(0, authority.getCommitIndex() - status.getAppliedIndex());
  }

  boolean isJoining(Survey.Node voter) {
    return leadersView(voter).getJoining();
  }

  /** What a voter takes clearly longer over than most; empty if nothing. */
  String slowParts(Survey.Node voter) {
    return leadersView(voter).getSlow();
  }

  /** How many more voters may fail; negative if too many have. */
  int failureTolerance() {
    long members = voters().stream().filter(voter -> !isJoining(voter)).count();
    int answering = (int) (voters().stream().filter(this::counts).count() - (members / 2 + 1));
    return authority.hasSpareVoters() ? Math.min(answering, authority.getSpareVoters()) : answering;
  }

  /** Whether writes and default reads can succeed. */
  boolean isAvailable() {
    return leader().isPresent() && failureTolerance() >= 0;
  }

  /** The ten names with the most requests a second on all nodes together, the busiest first. */
  List<RequestRate> busiest(Function<NodeStatus, List<RequestRate>> rates) {
    return nodes.stream()
        .map(Survey.Node::status)
        .filter(Objects::nonNull)
        .flatMap(status -> rates.apply(status).stream())
        .collect(
            Collectors.groupingBy(
                RequestRate::getName, Collectors.summingDouble(RequestRate::getPerSecond)))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(10)
        .map(
            sum ->
                RequestRate.newBuilder().setName(sum.getKey()).setPerSecond(sum.getValue()).build())
        .toList();
  }

  /** What is wrong and what to do about it, the most pressing first. */
  List<String> advice() {
    List<String> advice = new ArrayList<>();
    if (!isAvailable()) {
      advice.add(whyStuck());
    }
    if (!listeners().isEmpty() && listeners().stream().noneMatch(Survey.Node::isReady)) {
      advice.add("No listener is ready, so the voters may have to answer every read.");
    }
    if (!authority.getSpaceProblem().isEmpty()) {
      advice.add(authority.getSpaceProblem());
    }
    if (!authority.getClockProblem().isEmpty()) {
      advice.add(authority.getClockProblem());
    }
    for (Survey.Node node : nodes) {
      if (node.status() == null) {
        advice.add(node.id() + " does not answer (" + node.problem() + ")." + remedy(node));
      } else if (isOutvoted(node)) {
        advice.add(
            node.id()
                + " holds another history than most voters. Its data may be the last copy: save"
                + " it with 'backup --data-dir'. To join theirs, start it on an empty folder.");
      } else if (!node.problem().isEmpty()) {
        advice.add(node.id() + ": " + node.problem());
      } else if (node.status().getDisk().getShortOfSpace()) {
        advice.add(
            "%s has only %,d MiB of disk free."
                .formatted(node.id(), node.status().getDisk().getFreeBytes() >> 20));
      } else if (!node.voter() && clockGapMs(node.status()) > MAX_CLOCK_GAP_MS) {
        advice.add(
            "%s has a clock that is %,d s from the voters', so it may refuse S3 callers. Set it."
                .formatted(node.id(), clockGapMs(node.status()) / 1000));
      } else if (!node.status().getForwardingProblem().isEmpty()) {
        advice.add(node.id() + ": " + node.status().getForwardingProblem());
      } else if (isStalled(node)) {
        advice.add(node.id() + " does not count: it takes " + slowParts(node) + ".");
      } else if (node.voter() && !isHeardByLeader(node)) {
        advice.add(node.id() + " answers here, but not to the leader. Check the network between.");
      } else if (!cutOffFrom(node).isEmpty()) {
        advice.add(
            "%s does not hear %s, which the leader does. Check the network between."
                .formatted(node.id(), String.join(", ", cutOffFrom(node))));
      } else if (!slowParts(node).isEmpty()) {
        advice.add(node.id() + " is slow: it takes " + slowParts(node) + ".");
      }
    }
    if (isAvailable() && FormatLevel.of(authority.getFormatLevel()) < FormatLevel.NEWEST) {
      advice.add(upgradeStep());
    }
    return advice;
  }

  private List<String> cutOffFrom(Survey.Node node) {
    return authority.getVotersList().stream()
        .filter(VoterStatus::getReachable)
        .map(VoterStatus::getId)
        .filter(leadersView(node).getUnheardList()::contains)
        .toList();
  }

  private boolean isOutvoted(Survey.Node node) {
    String most = authority.getHistoryId();
    long agreeing = voters().stream().map(ClusterReport::historyOf).filter(most::equals).count();
    return node.voter()
        && !most.isEmpty()
        && 2 * agreeing > authority.getVotersCount()
        && !List.of("", most).contains(historyOf(node));
  }

  private static String historyOf(Survey.Node node) {
    return node.status() == null ? "" : node.status().getHistoryId();
  }

  /** Zero if either release tells no time. The leader judges the voters' own clocks. */
  private long clockGapMs(NodeStatus status) {
    return status.getClockMs() == 0 || authority.getClockMs() == 0
        ? 0
        : Math.abs(status.getClockMs() - authority.getClockMs());
  }

  /** The nodes that answer, and run an earlier release. */
  List<String> oldNodes() {
    return nodes.stream()
        .filter(n -> n.status() != null && n.status().getNewestLevel() < FormatLevel.NEWEST)
        .map(Survey.Node::id)
        .toList();
  }

  private String upgradeStep() {
    List<String> old = oldNodes();
    return "The cluster is at an old format level, which lacks some fixes. "
        + (old.isEmpty() ? "Run" : "Upgrade " + String.join(", ", old) + ", then run")
        + " 'quarry-meta upgrade'.";
  }

  private String whyStuck() {
    List<String> absent =
        voters().stream().filter(voter -> voter.status() == null).map(Survey.Node::id).toList();
    if (failureTolerance() >= 0) {
      return "Enough voters are up, so an election should end within seconds. "
          + "If it does not, check the network between them.";
    } else if (voters().stream().anyMatch(this::isStalled)) {
      return "Too few voters store the leader's entries, so no write can commit.";
    } else if (voters().stream().allMatch(ClusterReport::awaitsCheckpoint)) {
      return "No voter has a store that its log goes on from, so none can lead.";
    } else if (absent.isEmpty() && voters().stream().allMatch(ClusterReport::isBlank)) {
      return "No voter knows of any election. If the cluster is new, run 'bootstrap'."
          + " If it has ever served, bring back its disks or restore a backup instead.";
    } else if (absent.isEmpty()) {
      return "Every voter answers, so they should verify each other within seconds. "
          + "If they do not, check the network between them and their problems below.";
    }
    String start = "Too few voters count. Start " + String.join(", ", absent) + ".";
    boolean unverified =
        voters().stream().anyMatch(v -> v.status() != null && !v.status().getVerified());
    return unverified
        ? start
            + " Unverified voters wait for every voter. If one is gone for good, restart those"
            + " whose disks are certainly current with 'node --trust-disk'."
        : start;
  }

  private static boolean awaitsCheckpoint(Survey.Node voter) {
    NodeStatus status = voter.status();
    return status != null && status.hasCatchUp() && status.getCatchUp().getSource().isEmpty();
  }

  private static boolean isBlank(Survey.Node voter) {
    NodeStatus status = voter.status();
    return status != null && status.getTerm() == 0;
  }

  private static String remedy(Survey.Node node) {
    return node.voter()
        ? " Start or repair it, or use 'voter replace'."
        : " Start it, unless it was retired.";
  }

  private boolean counts(Survey.Node voter) {
    NodeStatus status = voter.status();
    return status != null && status.getVerified() && !isJoining(voter) && isHeardByLeader(voter);
  }

  /** Whether it answers the leader, and yet has stopped getting or storing entries. */
  private boolean isStalled(Survey.Node voter) {
    return voter.status() != null && !isHeardByLeader(voter) && !slowParts(voter).isEmpty();
  }

  private boolean isHeardByLeader(Survey.Node voter) {
    return leader().isEmpty() || leadersView(voter).getReachable();
  }

  private VoterStatus leadersView(Survey.Node voter) {
    return authority.getVotersList().stream()
        .filter(each -> each.getId().equals(voter.id()))
        .findFirst()
        .orElse(VoterStatus.getDefaultInstance());
  }
}
