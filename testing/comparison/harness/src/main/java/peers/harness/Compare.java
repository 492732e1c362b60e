package peers.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Reads two systems' output, and prints every run's scores and the ratio of the medians. */
public final class Compare {
  private Compare() {}

  /** Takes two files, each named after its system. */
  public static void main(String[] args) throws IOException {
    Path ours = Path.of(args[0]);
    Path theirs = Path.of(args[1]);
    Map<Score, List<Long>> ourScores = read(ours);
    Map<Score, List<Long>> theirScores = read(theirs);
    String row = "%-29s %-29s %-29s %s%n";
    System.out.printf("%n" + row, "", ours.getFileName(), theirs.getFileName(), "ratio");
    for (Score score : Score.values()) {
      List<Long> our = ourScores.getOrDefault(score, List.of());
      List<Long> their = theirScores.getOrDefault(score, List.of());
      System.out.printf(row, score.label, our, their, ratio(our, their));
    }
    System.out.println(
        "Our reads within 10 ms over theirs within 12 ms: "
            + ratio(
                ourScores.get(Score.READS_WITHIN_10_MS),
                theirScores.get(Score.READS_WITHIN_12_MS)));
  }

  private static Map<Score, List<Long>> read(Path file) throws IOException {
    Map<Score, List<Long>> scores = new EnumMap<>(Score.class);
    for (String line : Files.readAllLines(file)) {
      if (line.startsWith(Score.MARK)) {
        String[] words = line.split(" ", -1);
        scores
            .computeIfAbsent(Score.valueOf(words[1]), score -> new ArrayList<>())
            .add(Long.parseLong(words[2]));
      }
    }
    return scores;
  }

  private static String ratio(List<Long> ours, List<Long> theirs) {
    return ours.isEmpty() || theirs.isEmpty() || median(theirs) == 0
        ? "-"
        : String.format(Locale.ROOT, "%.2f", median(ours) / median(theirs));
  }

  private static double median(List<Long> values) {
    List<Long> sorted = values.stream().sorted().toList();
    return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2.0;
  }
}
