package quarry.meta.transfer;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.DeleteTracking.State;

/**
 * The rules for rows from anywhere but the cluster's {@link OwnExports}. Such a row does not say
 * which of the cluster's writes it has seen. So it takes a free key only if the cluster knows of
 * every delete that could have come after the row. Thread-safe.
 */
final class ForeignRows {
  private static final String MIGRATE =
      "run 'quarry-meta migration begin %s', and import an inventory that is made after that";
  private static final String UPGRADE_AND_MIGRATE = "; run 'quarry-meta upgrade', then " + MIGRATE;
  private static final String OR_REVIVE = ", or add --revive if there never was such a bucket";

  private final ImportOptions options;
  private final OwnExports exports;
  private final @Nullable LoggedDeletes logged;

  private final long earliestFileMs;
  private final @Nullable LoggedDeletes wholeLog;

  /**
   * @param logged the deletes since the import began, if the cluster cannot track deletes itself
   */
  ForeignRows(
      List<Input> inputs,
      ImportOptions options,
      OwnExports exports,
      @Nullable LoggedDeletes logged) {
    this.options = options;
    this.exports = exports;
    this.logged = logged;
    this.wholeLog = logged == null ? null : logged.ofBucketsFromTheStart();
    this.earliestFileMs =
        inputs.stream().mapToLong(input -> input.begun().earliestMs()).min().orElse(0);
  }

  /** Whether these rules decide if the row may take a free key. */
  boolean govern(Row row) {
    return !options.revives() && !exports.include(row);
  }

  /** Returns why a missing bucket may not be made, or null. */
  @Nullable String vetoOfBucket(String bucket, DeleteTracking tracking) {
    if (options.revives()) {
      return null;
    }
    boolean mayHaveBeenRemoved =
        logged == null
            ? tracking.getState() == State.UNTRACKED
            : logged.whyUnknown() != null || logged.ofBucket(bucket) != 0;
    if (mayHaveBeenRemoved) {
      return ("the bucket may have been removed since the file was made; make it again, " + MIGRATE)
          .formatted(bucket);
    }
    return logged == null
        ? doubtOfEarlierBucket(bucket, earliestFileMs, tracking)
        : doubtOfEarlierBucket(bucket);
  }

  /** At format level 3, returns why the file may be of a bucket that was removed before that. */
  private static @Nullable String doubtOfEarlierBucket(
      String bucket, long fileMs, DeleteTracking tracking) {
    String problem = tracking.getSinceMs() == 0 ? null : timeProblem(fileMs, tracking);
    return problem == null
        ? null
        : "a bucket %s may have been removed before format level 3 or a restore, at %s, and %s%s"
            .formatted(bucket, Instant.ofEpochMilli(tracking.getSinceMs()), problem, OR_REVIVE);
  }

  /** Below format level 3, only a log that is whole can show that no such bucket was removed. */
  private @Nullable String doubtOfEarlierBucket(String bucket) {
    LoggedDeletes all = Objects.requireNonNull(wholeLog);
    return all.whyUnknown() == null && all.ofBucket(bucket) == 0
        ? null
        : ("the bucket may have been removed since the file was made; run 'quarry-meta upgrade',"
                + " and import an inventory that is made after that")
            + OR_REVIVE;
  }

  /** Returns whether a row may take its free key, tombstones aside, and counts the row if not. */
  boolean admit(String bucket, Row row, DeleteTracking tracking, ImportCounts leftOut) {
    if (!govern(row) || row.state().deleted()) {
      return true;
    }
    String doubt = logged == null ? doubtOf(bucket, row, tracking) : doubtOf(bucket, logged);
    if (doubt != null) {
      leftOut.unsettledAlike(row.place(), doubt);
      return false;
    }
    long index = logged == null ? 0 : logged.ofKey(bucket, row);
    if (index != 0) {
      leftOut.unsettled(
          row.place(),
          "the key was deleted at index " + index + ", after the import began" + OwnExports.REMEDY);
    }
    return index == 0;
  }

  /**
   * Whether a row's file is from after the record that has this version. Unless the user vouches
   * for that, only a migration's start can lie provably between the two.
   */
  boolean isFromAfter(Row row, long version, DeleteTracking tracking) {
    return areVouchedFor()
        || (version < tracking.getVersion()
            && timeProblem(row.begun().earliestMs(), tracking) == null);
  }

  /** Whether the user vouches that the files are newer than the records. */
  boolean areVouchedFor() {
    return options.reclassify();
  }

  /** Returns why tombstones may lack a delete that the row has not seen, or null. */
  private @Nullable String doubtOf(String bucket, Row row, DeleteTracking tracking) {
    return switch (tracking.getState()) {
      case NO_DELETES, MARKERS_ONLY ->
          doubtOfEarlierBucket(bucket, row.begun().earliestMs(), tracking);
      case MIGRATING -> {
        String problem = timeProblem(row.begun().earliestMs(), tracking);
        yield problem == null
            ? null
            : "deletes from %s are known only since its migration began at %s, and %s"
                .formatted(bucket, Instant.ofEpochMilli(tracking.getSinceMs()), problem);
      }
      case UNTRACKED, UNRECOGNIZED ->
          ("the key may have been deleted since the file was made; " + MIGRATE).formatted(bucket);
    };
  }

  private @Nullable String doubtOf(String bucket, LoggedDeletes logged) {
    if (logged.whyUnknown() != null) {
      return ("the key may have been deleted since the import began, and %s" + UPGRADE_AND_MIGRATE)
          .formatted(logged.whyUnknown(), bucket);
    }
    return logged.wasCreated(bucket) && logged.ofBucket(bucket) == 0
        ? doubtOfEarlierBucket(bucket)
        : ("the key may have been deleted since the file was made" + UPGRADE_AND_MIGRATE)
            .formatted(bucket);
  }

  /** Returns null if a file was begun in the time that the tracking covers. */
  private static @Nullable String timeProblem(long timeMs, DeleteTracking tracking) {
    Instant time = Instant.ofEpochMilli(timeMs);
    if (timeMs == 0) {
      return "the file does not say when it was begun; give that time with --as-of";
    } else if (timeMs < tracking.getSinceMs()) {
      return "the file was begun earlier, at " + time + "; import a later inventory";
    } else if (timeMs > tracking.getSinceMs() && Age.isInFuture(time)) {
      return "the file's time, " + time + ", is in the future";
    }
    return null;
  }
}
