package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.Tombstone;
import quarry.meta.protocol.wire.Tombstones;

/**
 * Covers the time between a reading of the change stream and the puts that rest on it. The free
 * keys' tombstones are noted before the stream is read, and each put is conditional on them. So a
 * delete is either in the stream, or fails the put.
 *
 * <p>Any thread may note and ask. The other methods must not overlap with those.
 */
final class DeleteWatch {
  private record Name(String bucket, ByteString key) {}

  private record Seen(DeleteTracking tracking, Tombstone tombstone) {}

  private final OwnMigrations migrations;
  private final BiFunction<String, List<String>, CompletableFuture<Tombstones>> reader;
  private final Map<String, DeleteTracking> prepared = new ConcurrentHashMap<>();
  private final Map<Name, Seen> seen = new ConcurrentHashMap<>();

  DeleteWatch(
      OwnMigrations migrations,
      BiFunction<String, List<String>, CompletableFuture<Tombstones>> reader) {
    this.reader = reader;
    this.migrations = migrations;
  }

  /** Makes sure that these buckets track deletes. */
  void prepare(List<String> buckets, Consumer<String> onNotice) {
    for (String bucket : buckets) {
      DeleteTracking tracking = trackingOf(bucket);
      if (!tracks(tracking)) {
        onNotice.accept(
            ("Keeping tombstones in %s until this import ends; if it is stopped, run"
                    + " 'quarry-meta migration finish %s'")
                .formatted(bucket, bucket));
        migrations.begin(bucket);
        tracking = trackingOf(bucket);
      }
      prepared.put(bucket, tracking);
    }
  }

  /** Ends a chunk. A key's note must last until the key is written. */
  void forgetAllBut(List<HeldBack.Change> waiting) {
    seen.keySet()
        .retainAll(
            waiting.stream()
                .map(held -> new Name(held.bucket(), held.key().key()))
                .collect(Collectors.toSet()));
  }

  private DeleteTracking trackingOf(String bucket) {
    return reader.apply(bucket, List.of()).join().getTracking();
  }

  /** Whether this shows that the bucket has not been removed since {@link #prepare}. */
  boolean isAsPrepared(String bucket, DeleteTracking tracking) {
    DeleteTracking then = prepared.get(bucket);
    return then != null && isUnbroken(then, tracking);
  }

  private static boolean isUnbroken(DeleteTracking then, DeleteTracking now) {
    return tracks(then) && tracks(now) && then.getVersion() == now.getVersion();
  }

  CompletableFuture<?> note(String bucket, List<KeyRows> keys) {
    return reader
        .apply(bucket, keys.stream().map(key -> key.key().toStringUtf8()).toList())
        .thenAccept(
            found -> {
              for (int i = 0; i < keys.size(); i++) {
                seen.put(
                    new Name(bucket, keys.get(i).key()),
                    new Seen(found.getTracking(), found.getTombstones(i)));
              }
            });
  }

  /** Returns the empty message if the key had no tombstone, or was not noted. */
  Tombstone tombstoneOf(String bucket, KeyRows key) {
    Seen noted = seen.get(new Name(bucket, key.key()));
    return noted == null ? Tombstone.getDefaultInstance() : noted.tombstone;
  }

  /** Whether these show that the key has not been deleted since it was noted. */
  boolean isAsNoted(String bucket, KeyRows key, DeleteTracking tracking, Tombstone tombstone) {
    Seen noted = seen.get(new Name(bucket, key.key()));
    return noted != null
        && isUnbroken(noted.tracking, tracking)
        && noted.tombstone.getVersion() == tombstone.getVersion();
  }

  boolean hasBegun(String bucket) {
    return migrations.include(bucket);
  }

  private static boolean tracks(DeleteTracking tracking) {
    return tracking.getState() != DeleteTracking.State.UNTRACKED;
  }
}
