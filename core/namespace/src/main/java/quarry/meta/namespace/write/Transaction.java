package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.BucketUsage;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.Settings;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.Versioning;

/**
 * What a {@link WriteOp} decides against: the state after every earlier decision, committed or not,
 * and after its own changes. Those are buffered, and are logged all together or not at all.
 *
 * <p>Any row or range may be used. One that was not {@linkplain WriteOp#declare declared} costs
 * another round of reads, and a write gets few rounds. Rows other than users' data are put and
 * deleted without being read. No array is modified after it has crossed this interface.
 */
public interface Transaction {
  /** The most rows that {@link #range} returns. */
  int MAX_RANGE_ROWS = 10_000;

  /** Returns a row's value, or null if it is absent. */
  byte @Nullable [] get(RowKey key);

  /** Has all of these rows read in one round, where {@link #get} would take a round for each. */
  void load(Collection<RowKey> keys);

  /** Returns the first rows of a range. Call it before changing any row in the range. */
  NavigableMap<RowKey, byte[]> range(KeyRange keys, int limit);

  /** Has the first rows of all these ranges read in one round, up to each range's limit. */
  void loadRanges(Map<KeyRange, Integer> limits);

  /** Sets a row to a value, which is never empty. */
  void put(RowKey key, byte[] value);

  /**
   * As {@link #put}, without a read, for a row that is sure to be absent, as when its key holds a
   * {@link #newVersion} of this write.
   */
  void insert(RowKey key, byte[] value);

  /** Logs nothing for a row that is known to be absent. */
  void delete(RowKey key);

  /** Deletes an object that exists and puts another, which the change stream shows as a rename. */
  void move(RowKey from, RowKey to, byte[] value);

  /**
   * Returns a copy of a bucket's usage, which its row may lag behind. The pipeline keeps the
   * totals. A write that puts that row must change nothing that they count.
   */
  BucketUsage usage(ByteString bucket);

  /**
   * Returns the versioning of the bucket that owns a row, as it was before this write. That bucket
   * must exist.
   */
  Versioning versioning(RowKey row);

  /** Runs lookups that change nothing, so that whatever they lack is read in the same rounds. */
  <T> void readTogether(List<T> items, Consumer<T> lookup);

  /** Makes every later version higher than this one. */
  void skipVersionsThrough(long version);

  /** Returns a number above every version that has been given out. */
  long newVersion();

  /** Returns the time of the log entry that will hold the write. */
  long timeMs();

  /** Returns the cluster's format level. It never falls. */
  int formatLevel();

  /** Whether the voters still hold every answer and recent fact from the token's time on. */
  boolean honours(BirthToken token);

  Settings settings();

  void setSettings(Settings next);

  /** Returns the time now, if the clocks of a majority of voters agree on it. */
  OptionalLong majorityMillis();

  /** Logs the write in a new entry with this time, which may be below the newest entry's. */
  void startEntryAt(long timeMs);

  /** Opens a session for the write's sender, and returns its id. */
  long openSession();

  /** Does nothing unless the write's sender has such a session. */
  void closeSession(long id);
}
