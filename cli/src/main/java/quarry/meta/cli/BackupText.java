package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import quarry.meta.backup.BackupInfo;
import quarry.meta.server.backup.StoppedNodeSource;

/** What {@code backup} and {@code restore} print. */
final class BackupText {
  private BackupText() {}

  static String describe(String done, BackupInfo info) {
    return String.format(
        Locale.ROOT,
        "%s %,d objects in %,d buckets, of cluster %s at index %d%s",
        done,
        info.objects(),
        info.buckets(),
        info.clusterId(),
        info.index(),
        switch (info.comparison()) {
          case NONE -> "\nIt is of version 1, and so was never compared with the log.";
          case COUNT -> "\nIts count is the log's. The node was too old to tell the log's digest.";
          case COUNT_AND_DIGEST -> "";
        });
  }

  static ObjectNode toJson(BackupInfo info) {
    return Output.object()
        .put("clusterId", info.clusterId())
        .put("index", info.index())
        .put("buckets", info.buckets())
        .put("objects", info.objects())
        .put("digest", HexFormat.of().toHexDigits(info.digest()))
        .put("comparedWithLog", info.comparison().name().toLowerCase(Locale.ROOT));
  }

  static String describe(StoppedNodeSource.Reach reach) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s of cluster %s reaches term %d, index %d."
            .formatted(reach.nodeId(), reach.clusterId(), reach.term(), reach.index()));
    if (reach.historyId() != 0) {
      lines.add(
          "Its history is %s. Compare only survivors of one history.".formatted(historyOf(reach)));
    }
    lines.add(
        "May be missing: any write acknowledged after index %d, %s. Compare the other survivors."
            .formatted(
                reach.committedIndex(),
                reach.committedMs() == 0
                    ? "at any time since the cluster began"
                    : "from " + Instant.ofEpochMilli(reach.committedMs()) + " on"));
    lines.add(
        reach.committedIndex() == reach.index()
            ? "Every entry was committed."
            : "May never have been acknowledged: entries %d to %d, which make %d changes."
                .formatted(reach.committedIndex() + 1, reach.index(), reach.changesInDoubt()));
    reach.problems().forEach(problem -> lines.add("Warning: " + problem + "."));
    return String.join("\n", lines);
  }

  private static String historyOf(StoppedNodeSource.Reach reach) {
    return reach.historyId() == 0 ? "" : HexFormat.of().toHexDigits(reach.historyId());
  }

  static ObjectNode toJson(StoppedNodeSource.Reach reach) {
    ObjectNode json =
        Output.object()
            .put("clusterId", reach.clusterId())
            .put("historyId", historyOf(reach))
            .put("node", reach.nodeId())
            .put("term", reach.term())
            .put("index", reach.index())
            .put("committedIndex", reach.committedIndex())
            .put("changesInDoubt", reach.changesInDoubt())
            .put("committedMs", reach.committedMs());
    reach.problems().forEach(json.putArray("problems")::add);
    return json;
  }
}
