package quarry.meta.simulation.check;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.simulation.world.Violation;

/** P4: a published view equals the log up to the index that it reports, and never goes back. */
public final class ExactViews {
  private static final String NAME = "P4 exact views";

  private final History history;
  private long highestIndex;

  ExactViews(History history) {
    this.history = history;
  }

  /** Checks {@code bucket_usage} as an SQL reader would see it after a transaction. */
  public void onPublished(long index, Collection<ViewRow> rows) {
    Violation.unless(
        index >= highestIndex, NAME, () -> "the view fell from " + highestIndex + " to " + index);
    highestIndex = index;
    History.Contents contents = history.contentsAt(index);
    Set<ViewRow> expected = new HashSet<>();
    for (String bucket : contents.buckets()) {
      Collection<ObjectRecord> objects = contents.storedIn(bucket);
      long bytes = contents.bytesIn(bucket);
      if (!objects.isEmpty() || bytes > 0) {
        expected.add(
            new ViewRow(List.of(bucket, "STANDARD"), List.of((long) objects.size(), bytes)));
      }
    }
    Violation.unless(
        expected.equals(new HashSet<>(rows)),
        NAME,
        () -> "at index " + index + " the view has " + rows + " and not " + expected);
  }

  /** Checks a copier's objects, by bucket and key, and its own count of them. */
  public void onCopied(long index, Map<String, ObjectRecord> objects, long count) {
    Map<String, ObjectRecord> expected = history.contentsAt(index).objects();
    Violation.unless(
        expected.equals(objects) && count == objects.size(),
        NAME,
        () ->
            "at index %d a copy counts %d in %s, not %s"
                .formatted(index, count, objects, expected));
  }

  public long highestIndex() {
    return highestIndex;
  }
}
