package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import quarry.meta.archive.Archive;
import quarry.meta.archive.Gap;
import quarry.meta.archive.Point;

/** What {@code archive --status} prints. */
final class ArchiveText {
  private ArchiveText() {}

  static String describe(Archive archive) {
    List<String> lines = new ArrayList<>();
    lines.add("Archive of cluster " + archive.clusterId());
    lines.add("From " + archive.firstMoment() + " to " + archive.end());
    lines.add(
        String.format(
            Locale.ROOT,
            "%,d changes in %,d bytes, and %,d bytes of bases",
            archive.changeCount(),
            archive.changeBytes(),
            archive.baseBytes()));
    lines.add(
        "Retention %s, a base every %s"
            .formatted(
                inWords(archive.retention().toMillis()),
                inWords(archive.baseInterval().toMillis())));
    archive.bases().forEach(base -> lines.add("Base at " + base));
    archive.gaps().forEach(gap -> lines.add("GAP " + gap));
    if (archive.baseFor(archive.end().index()).isEmpty()) {
      lines.add("No base leads to its end yet, so that cannot be exported or restored.");
    }
    return String.join("\n", lines);
  }

  /** In the largest unit that divides it, as the options take it. */
  private static String inWords(long millis) {
    long[] sizes = {86_400_000, 3_600_000, 60_000, 1_000};
    for (int unit = 0; unit < sizes.length; unit++) {
      if (millis % sizes[unit] == 0) {
        return millis / sizes[unit] + "dhms".substring(unit, unit + 1);
      }
    }
    return millis + "ms";
  }

  static ObjectNode toJson(Archive archive) {
    ObjectNode json =
        Output.object()
            .put("clusterId", archive.clusterId())
            .put("historyId", HexFormat.of().toHexDigits(archive.historyId()))
            .put("changes", archive.changeCount())
            .put("changeBytes", archive.changeBytes())
            .put("baseBytes", archive.baseBytes())
            .put("retentionMs", archive.retention().toMillis())
            .put("baseIntervalMs", archive.baseInterval().toMillis());
    put(json.putObject("start"), archive.firstMoment());
    put(json.putObject("end"), archive.end());
    ArrayNode bases = json.putArray("bases");
    archive.bases().forEach(base -> put(bases.addObject(), base));
    ArrayNode gaps = json.putArray("gaps");
    for (Gap gap : archive.gaps()) {
      ObjectNode lost = gaps.addObject();
      put(lost.putObject("from"), gap.from());
      put(lost.putObject("to"), gap.to());
    }
    return json;
  }

  private static void put(ObjectNode json, Point point) {
    json.put("index", point.index()).put("timeMs", point.timeMs());
  }
}
