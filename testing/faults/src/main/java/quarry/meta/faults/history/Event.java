package quarry.meta.faults.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.ErrorCode;

/** One line of a history. Times are microseconds on the recording process's monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Start.class),
  @JsonSubTypes.Type(Event.Write.class),
  @JsonSubTypes.Type(Event.Retry.class),
  @JsonSubTypes.Type(Event.Resend.class),
  @JsonSubTypes.Type(Event.Stat.class),
  @JsonSubTypes.Type(Event.Page.class),
  @JsonSubTypes.Type(Event.Changes.class),
  @JsonSubTypes.Type(Event.Summed.class),
  @JsonSubTypes.Type(Event.Matches.class),
  @JsonSubTypes.Type(Event.Filtered.class),
  @JsonSubTypes.Type(Event.View.class),
  @JsonSubTypes.Type(Event.Periods.class),
  @JsonSubTypes.Type(Event.Export.class),
  @JsonSubTypes.Type(Event.Restore.class),
  @JsonSubTypes.Type(Event.Import.class),
  @JsonSubTypes.Type(Event.Bill.class),
  @JsonSubTypes.Type(Event.Dispute.class),
  @JsonSubTypes.Type(Event.ClosedAgain.class),
  @JsonSubTypes.Type(Event.BucketCall.class),
  @JsonSubTypes.Type(Event.Audit.class),
  @JsonSubTypes.Type(Event.Fault.class),
  @JsonSubTypes.Type(Event.Recovery.class)
})
public sealed interface Event {
  /**
   * The first line.
   *
   * @param epochMs the wall clock at time 0, for finding a moment in the nodes' logs
   * @param index where the log stood before the run's buckets were made
   * @param lagLimitMs the staleness past which nodes must refuse reads
   */
  record Start(int format, long epochMs, long index, long lagLimitMs) implements Event {
    public static final int FORMAT = 1;
  }

  /** A call by a client. What follows the request's fields is empty unless it was answered. */
  sealed interface Operation extends Event {
    Call call();
  }

  /** A call that a node answers from its own copy. */
  sealed interface Read extends Operation {
    Freshness freshness();
  }

  /**
   * One step, or a batch of several. All its keys are in one top-level folder.
   *
   * @param displaced the records that it replaced or deleted, in order, if the caller was told
   * @param got504 whether the outcome is unknown because a node said so over HTTP
   * @param by the author that its changes must name, or empty for none; null at format level 1,
   *     which logs neither authors nor moves
   */
  record Write(
      Call call,
      String bucket,
      List<Step> steps,
      long version,
      @Nullable List<Item> displaced,
      boolean got504,
      @Nullable String by)
      implements Operation {}

  /** A further answer to an HTTP write with an id. The first answer is also a {@link Write}. */
  record Retry(String id, long firstUs, long againUs, Answer first, Answer again) implements Event {
    /** What one attempt was told. */
    public record Answer(
        ErrorCode outcome, long index, long version, @Nullable List<Item> displaced) {}
  }

  /**
   * A further attempt at an S3 write with an id and no condition, which succeeded or may have. The
   * call's one change of data is a {@link Write}.
   *
   * @param by as in {@link Write}
   */
  record Resend(Call call, String bucket, List<Step> steps, @Nullable String by) implements Event {}

  /** A stat of one or many keys. With none it is a read that gives only an index. */
  record Stat(Call call, Freshness freshness, String bucket, List<String> keys, List<Item> found)
      implements Read {}

  /** One page of a listing or a scan. */
  record Page(Call call, Freshness freshness, Query query, Listed listed) implements Read {}

  /** A page of the change stream that covers the indexes above {@code after}, to {@code last}. */
  record Changes(Call call, long after, long last, List<Change> changes) implements Read {
    @Override
    public Freshness freshness() {
      return Freshness.DEFAULT;
    }
  }

  /** A summary of a prefix. */
  record Summed(Call call, Freshness freshness, String bucket, String prefix, Totals totals)
      implements Read {
    /** What it counted. */
    public record Totals(long objects, long bytes, long folders) {}
  }

  /**
   * The first page of a listing with a glob.
   *
   * @param regex what the glob asks of a key after the query's prefix
   */
  record Matches(Call call, Freshness freshness, Query query, String regex, Listed listed)
      implements Read {}

  /** As {@link Changes}, for the keys under one prefix. */
  record Filtered(
      Call call, String bucket, String prefix, long after, long last, List<Change> changes)
      implements Read {
    @Override
    public Freshness freshness() {
      return Freshness.DEFAULT;
    }
  }

  /**
   * A view's index, and its rows for a bucket or a folder, from one SQL statement.
   *
   * @param rows by storage class or, for the histogram, by least size
   */
  record View(Call call, String view, String bucket, String prefix, Map<String, Usage> rows)
      implements Operation {}

  /** The index of {@code usage_periods}, and the run's periods that end after a time, likewise. */
  record Periods(Call call, long afterMs, List<Period> periods) implements Operation {}

  /**
   * One run of {@code export}. The call's index is the file's.
   *
   * @param found by bucket
   * @param error what a run that failed printed
   */
  record Export(Call call, Asked asked, Map<String, Contents> found, String error)
      implements Operation {
    /** The command's options. */
    public record Asked(
        boolean archived,
        @Nullable Long index,
        @Nullable Long timeMs,
        @Nullable String bucket,
        boolean deleted) {}
  }

  /**
   * A backup, and what a new cluster held that was restored from it. The call begins with the
   * backup's first attempt, and its index is the file's.
   *
   * @param asked the index that was asked of the archive, or null for a backup of the cluster
   * @param found by bucket, with versions
   */
  record Restore(Call call, @Nullable Long asked, Map<String, Contents> found)
      implements Operation {}

  /**
   * An import that was run until it said that it was done. All of a run's go to one bucket.
   *
   * @param given its rows, and the puts and deletes that raced it
   * @param found all of the bucket afterwards
   */
  record Import(Call call, List<Row> given, List<Row> found) implements Operation {
    /** An object. Those of one key that differ have different times. */
    public record Row(String key, String etag, long size, long modifiedMs) {
      /** Stands for a delete, which no row of any file may undo. */
      public static Row deletionOf(String key) {
        return new Row(key, "", 0, Long.MAX_VALUE);
      }

      public boolean deletes() {
        return modifiedMs == Long.MAX_VALUE;
      }
    }
  }

  /**
   * A bill for the closed part of a month.
   *
   * @param exact whether it had no note that something is missing from that part
   * @param byteMs as in a {@link Period}
   */
  record Bill(Call call, long fromMs, long untilMs, boolean exact, Map<String, BigInteger> byteMs)
      implements Operation {}

  /** One run of {@code ledgerview verify --archive}. */
  record Dispute(Call call, List<Finding> findings) implements Operation {
    /**
     * Something that it held against a period.
     *
     * @param complete whether the database calls the period exact
     * @param account of the row that differs, or null if the period is said to be damaged
     * @param byteMs what it gave as the row's true sum, or null if the bucket is not the run's
     */
    public record Finding(
        long startMs,
        long endMs,
        boolean complete,
        @Nullable String account,
        @Nullable BigInteger byteMs) {}
  }

  /** The periods of a mirror that has gone on from an old copy of the database. */
  record ClosedAgain(Call call, List<Period> periods) implements Operation {}

  /**
   * One of the few calls on a short-lived bucket, which has at most one key.
   *
   * @param listed whether a listing showed the key
   */
  record BucketCall(Call call, String bucket, Action action, boolean listed) implements Operation {
    /** {@code PUT} and {@code REMOVE} are of the key, and the marks are the complete mark. */
    public enum Action {
      CREATE,
      DELETE,
      PUT,
      REMOVE,
      LIST,
      MARK,
      UNMARK,
      /** A stat or listing that requires the mark, as the proxy's and the Hadoop connector's do. */
      READ_IF_MARKED
    }
  }

  /** Something that was tried once, and had to succeed. The problem is empty if it did. */
  record Audit(String what, String problem) implements Event {}

  /**
   * A fault that was in force for all of a span of time.
   *
   * @param cutOff the nodes that could reach no majority of the voters, even through relays
   * @param servingUs if not 0, calls begun from then on had to succeed before the fault ended
   */
  record Fault(
      String kind,
      List<String> targets,
      long startUs,
      long endUs,
      List<String> cutOff,
      long servingUs)
      implements Event {
    /** Whether it was the only fault, and befell only listeners. */
    public boolean harmedOnlyListeners() {
      return servingUs > 0 && areListeners(targets);
    }

    public static boolean areListeners(List<String> targets) {
      return !targets.isEmpty() && targets.stream().allMatch(id -> id.matches("listener-\\d+"));
    }
  }

  /** A wait for every process to serve again. The problem is empty if they all did. */
  record Recovery(long startUs, long endUs, String problem) implements Event {}
}
