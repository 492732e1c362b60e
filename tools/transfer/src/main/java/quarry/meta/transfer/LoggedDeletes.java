package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ChangePages;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * The deletes in an import's buckets since some index, as the change stream gives them.
 *
 * <p>Any thread may ask, while {@link #catchUp} is not under way.
 */
final class LoggedDeletes {
  private static final Duration WAIT = Duration.ofSeconds(1);
  private static final int MAX_BYTES = 64 << 20;
  private static final int KEY_OVERHEAD_BYTES = 160;

  private record Name(String bucket, ByteString key) {}

  private record Delete(long index, boolean wasAbsent) {}

  private final QuarryClient client;
  private final Map<String, InputBucket> buckets;
  private final Predicate<InputBucket> followsKeys;
  private final long afterIndex;
  private final boolean needsAbsent;
  private final Set<String> createdBuckets = new HashSet<>();

  /** The index of each bucket's latest delete. */
  private final Map<String, Long> deletedBuckets = new HashMap<>();

  /** Each key's latest delete. */
  private final Map<Name, Delete> deleted = new HashMap<>();

  private final ChangeStream changes;
  private @Nullable String whyUnknown;
  private long bytes;

  /**
   * @param absentAfterIndex from where on the deletes of absent keys must be known, if they must
   */
  LoggedDeletes(
      QuarryClient client,
      long afterIndex,
      Map<String, InputBucket> buckets,
      Predicate<InputBucket> followsKeys,
      OptionalLong absentAfterIndex) {
    this.afterIndex = afterIndex;
    this.needsAbsent = absentAfterIndex.isPresent();
    this.client = client;
    this.buckets = buckets;
    this.followsKeys = followsKeys;
    this.changes =
        client
            .withObjectModel()
            .changesAfter(
                new Cursor(
                    client.clusterId(),
                    client.historyId(),
                    absentAfterIndex.orElse(afterIndex),
                    0));
  }

  /** Reads the removals of the same buckets, from the log's first entry up to now. */
  LoggedDeletes ofBucketsFromTheStart() {
    LoggedDeletes all = new LoggedDeletes(client, 0, buckets, _ -> false, OptionalLong.empty());
    all.catchUp();
    return all;
  }

  /** Why the deletes are not known, once they are not. */
  @Nullable String whyUnknown() {
    return whyUnknown;
  }

  boolean wasCreated(String bucket) {
    return createdBuckets.contains(bucket);
  }

  /** Returns the index of the bucket's latest delete, or 0. */
  long ofBucket(String bucket) {
    return deletedBuckets.getOrDefault(bucket, 0L);
  }

  /** Returns the index of the latest delete of the row's key, or 0. */
  long ofKey(String bucket, Row row) {
    return latest(bucket, row).index;
  }

  /** Likewise, but 0 unless the key had no record by then. */
  long ofAbsentKey(String bucket, Row row) {
    Delete latest = latest(bucket, row);
    return latest.wasAbsent ? latest.index : 0;
  }

  private Delete latest(String bucket, Row row) {
    return deleted.getOrDefault(
        new Name(bucket, row.state().record().getKey()), new Delete(0, false));
  }

  /** Reads the deletes up to now. */
  void catchUp() {
    long end = whyUnknown == null ? client.readIndex() : 0;
    try {
      while (whyUnknown == null && changes.cursor().index() < end) {
        ChangePage page = changes.nextPage(WAIT);
        for (ChangeEntry entry : ChangePages.allEntries(page)) {
          entry.getChangesList().forEach(change -> note(entry.getIndex(), change));
          entry.getAbsentDeletesList().forEach(change -> note(entry.getIndex(), change));
        }
        if (bytes > MAX_BYTES) {
          giveUp("too many have been to keep track of");
        } else if (needsAbsent && !page.getShowsAbsentDeletes()) {
          giveUp(
              "a node of release 0.4.0 does not show every delete; upgrade it, and import again");
        }
      }
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.CURSOR_COMPACTED) {
        throw e;
      }
      giveUp("the cluster's log no longer goes back that far");
    }
  }

  private void note(long index, Change change) {
    InputBucket bucket = buckets.get(change.getBucket());
    if (bucket == null) {
      return;
    }
    if (change.getKind() == Change.Kind.BUCKET_CREATED) {
      createdBuckets.add(change.getBucket());
    } else if (change.getKind() == Change.Kind.BUCKET_DELETED) {
      deletedBuckets.put(change.getBucket(), index);
    } else if (change.getKind() == Change.Kind.OBJECT
        && !change.hasAfter()
        && followsKeys.test(bucket)) {
      Name name = new Name(change.getBucket(), change.getKey());
      if (index <= afterIndex && change.hasBefore()) {
        deleted.remove(name); // The rows reflect this delete, and so any before it.
        return;
      }
      bytes +=
          deleted.put(name, new Delete(index, !change.hasBefore())) == null
              ? name.key.size() + KEY_OVERHEAD_BYTES
              : 0;
    }
  }

  private void giveUp(String why) {
    whyUnknown = why;
    deleted.clear();
  }
}
