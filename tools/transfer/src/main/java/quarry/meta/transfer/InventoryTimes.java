package quarry.meta.transfer;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the buckets to compare, each with the time of its one inventory. That is a manifest, an
 * export, or all the other files together. No bucket's time depends on another bucket's files.
 */
final class InventoryTimes {
  /** No inventory takes so long, so a row from later than this disproves the inventory's time. */
  private static final Duration LONGEST = Duration.ofDays(7);

  private InventoryTimes() {}

  /** Refuses a file whose time is missing or in the future. */
  static void requireTime(Source source) {
    if (source.asOfMs() == 0) {
      throw new IllegalArgumentException(
          "Say with --as-of when the store began %s".formatted(source.file()));
    } else if (source.asOfMs() > System.currentTimeMillis()) {
      throw new IllegalArgumentException(
          "The time of %s, %s, is in the future"
              .formatted(source.file(), Instant.ofEpochMilli(source.asOfMs())));
    }
  }

  /** Takes the sources whose inputs were read, in that order, and the user's bucket. */
  static SortedMap<String, Long> of(
      List<Source> sources, SortedInput rows, @Nullable String given) {
    Map<String, Source> listers = new HashMap<>();
    int file = 0;
    for (Source source : sources) {
      Set<String> buckets = new HashSet<>();
      for (int i = 0; i < source.inputs().size(); i++) {
        SortedInput.Listed listed = requireNonNull(rows.listed.get(file++));
        requireNoLaterRow(source, listed.latestMs());
        buckets.addAll(listed.buckets());
      }
      for (String bucket : buckets.isEmpty() ? Set.of(bucketOfEmpty(source, given)) : buckets) {
        Source other = listers.put(bucket, source);
        if (other != null && !other.equals(source) && (other.isManifest() || source.isManifest())) {
          throw new IllegalArgumentException(
              "%s and %s both list %s; give only the later"
                  .formatted(other.file(), source.file(), bucket));
        }
      }
    }
    rows.buckets.forEach(
        (name, bucket) -> {
          if (bucket.exports.size() + (bucket.namedElsewhere ? 1 : 0) > 1) {
            throw new IllegalArgumentException(
                "An export and another file both list %s; give only the later".formatted(name));
          }
        });
    if (given != null && !listers.containsKey(given)) {
      throw new IllegalArgumentException(
          "No file lists the bucket %s, since their rows name others".formatted(given));
    }
    SortedMap<String, Long> times = new TreeMap<>();
    listers.forEach((bucket, source) -> times.put(bucket, source.asOfMs()));
    return times;
  }

  private static String bucketOfEmpty(Source source, @Nullable String given) {
    String bucket = source.bucket() != null ? source.bucket() : given;
    if (bucket == null) {
      throw new IllegalArgumentException(
          "%s lists no object; name its bucket with --bucket".formatted(source.file()));
    }
    return bucket;
  }

  private static void requireNoLaterRow(Source source, long latestMs) {
    if (latestMs > source.begun().latestMs() + LONGEST.toMillis()) {
      throw new IllegalArgumentException(
          "%s cannot have been begun at %s, since it has a row from %s"
              .formatted(
                  source.file(),
                  Instant.ofEpochMilli(source.asOfMs()),
                  Instant.ofEpochMilli(latestMs)));
    }
  }
}
