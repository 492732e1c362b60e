package quarry.meta.ledgerview;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.meta.ledgerview.FakeCluster.Item;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.protocol.wire.ObjectRecord;

/** What each view must hold, worked out from the live objects with none of the mirror's code. */
final class Replay {
  private Replay() {}

  /** One line per row, sorted. */
  static List<String> rows(String view, String definition, Collection<Item> objects) {
    List<String> lines = new ArrayList<>();
    Map<String, List<BigInteger>> sizes = new HashMap<>();
    for (Item item : objects) {
      ObjectRecord record = item.record();
      String key = record.getKey().toStringUtf8();
      String tier = record.getStorageClass().isEmpty() ? "STANDARD" : record.getStorageClass();
      BigInteger size = BigInteger.valueOf(record.getSize());
      if (view.equals("objects")) {
        long modifiedMs = record.getModifiedMs();
        lines.add(
            line(
                item.bucket(), key, size, record.getEtag(), tier, modifiedMs, record.getVersion()));
        continue;
      }
      for (String group : groups(view, definition, key, tier, size)) {
        sizes.computeIfAbsent(line(item.bucket(), group), _ -> new ArrayList<>()).add(size);
      }
    }
    sizes.forEach(
        (group, all) ->
            lines.add(
                line(group, all.size(), all.stream().reduce(BigInteger.ZERO, BigInteger::add))));
    return lines.stream().sorted().toList();
  }

  /** Stored rows in the same form. */
  static List<String> lines(RowCursor rows) {
    return Stream.generate(rows::next)
        .takeWhile(Objects::nonNull)
        .map(row -> line(row.cells().toArray()))
        .sorted()
        .toList();
  }

  static String line(Object... cells) {
    return Stream.of(cells).map(Object::toString).collect(Collectors.joining("|"));
  }

  private static List<String> groups(
      String view, String definition, String key, String tier, BigInteger size) {
    return switch (view) {
      case "bucket_usage" -> List.of(tier);
      case "prefix_usage" ->
          prefixes(key, Integer.parseInt(definition.replace("depth=", "")), tier);
      case "size_histogram" -> List.of(range(size));
      case "usage_by_extension" -> key.endsWith(".gz") ? List.of("gz") : List.of();
      default -> throw new IllegalArgumentException(view);
    };
  }

  private static List<String> prefixes(String key, int maxDepth, String tier) {
    List<String> segments = List.of(key.split("/", -1));
    List<String> groups = new ArrayList<>();
    for (int depth = 1; depth <= maxDepth && depth < segments.size(); depth++) {
      groups.add(line(depth, String.join("/", segments.subList(0, depth)) + "/", tier));
    }
    return groups;
  }

  private static String range(BigInteger size) {
    BigInteger min = BigInteger.valueOf(size.signum());
    BigInteger end = BigInteger.valueOf(size.signum() == 0 ? 1 : 1024);
    while (end.compareTo(size) <= 0) {
      min = end;
      end = end.shiftLeft(2);
    }
    return line(min, end.subtract(BigInteger.ONE).min(BigInteger.valueOf(Long.MAX_VALUE)));
  }
}
