package quarry.meta.faults.workload;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import quarry.meta.client.Indexed;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Snapshot;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Listed;
import quarry.meta.faults.history.Query;
import quarry.meta.protocol.ScanPosition;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.ScanPage;

/**
 * Stays with one node whatever happens to it, and makes the reads that name their own index: pinned
 * lists, scans and changes. It keeps a pin across faults, since only a pin can ask a cut-off node
 * for those.
 */
final class Prober implements Actor {
  private static final int STEPS_PER_PIN = 60;
  private static final int MAX_ENTRIES_BACK = 20;

  private final Caller caller;
  private final NativeApi api;
  private final Keyspace keyspace;
  private final ChangeReader changes;
  private final RandomGenerator random;
  private final long firstIndex;
  private Optional<Snapshot> pin = Optional.empty();

  /** The caller must already read from the node. */
  Prober(
      Caller caller,
      NativeApi api,
      Keyspace keyspace,
      ChangeReader changes,
      long firstIndex,
      RandomGenerator random) {
    this.caller = caller;
    this.api = api;
    this.keyspace = keyspace;
    this.changes = changes;
    this.firstIndex = firstIndex;
    this.random = random;
  }

  @Override
  public void step() {
    if (pin.isEmpty() || random.nextInt(STEPS_PER_PIN) == 0) {
      renewPin();
    }
    pin.ifPresent(this::read);
  }

  private void read(Snapshot snapshot) {
    Freshness pinned = Freshness.pinnedAt(snapshot.index());
    Keyspace.Folder folder = keyspace.folder(random);
    switch (random.nextInt(5)) {
      case 0 -> {
        long seen = api.reads(Freshness.DEFAULT).index();
        long after = Math.max(firstIndex, seen - random.nextInt(MAX_ENTRIES_BACK));
        caller.stat(folder.bucket(), keyspace.keys(folder, 1, random), Freshness.DEFAULT);
        changes.read(caller, api.reads(Freshness.DEFAULT), after);
      }
      case 1 ->
          caller.walk(
              all(folder, random.nextBoolean()),
              pinned,
              1,
              (query, _) -> scan(snapshot, folder, query.fullRecords()));
      case 2 -> {
        Freshness freshness = Worker.anyFreshness(random);
        caller.walk(all(folder, false), freshness, 1, (_, _) -> scanWithoutPin(folder, freshness));
      }
      default ->
          caller.walk(
              keyspace.query(folder, random),
              pinned,
              3,
              (query, token) -> NativeApi.page(snapshot.list(NativeApi.query(query, token))));
    }
  }

  private void renewPin() {
    Freshness freshness = Worker.anyFreshness(random);
    Optional<Snapshot> opened =
        caller
            .record(
                () -> {
                  Snapshot snapshot = api.reads(freshness).snapshot();
                  return new Indexed<>(snapshot.index(), Optional.of(snapshot));
                },
                Optional.<Snapshot>empty(),
                (call, _) -> new Event.Stat(call, freshness, "", List.of(), List.of()))
            .value();
    if (opened.isPresent()) {
      pin.ifPresent(Snapshot::close);
      pin = opened;
    }
  }

  private static Indexed<Api.Page> scan(
      Snapshot snapshot, Keyspace.Folder folder, boolean fullRecords) {
    Snapshot.Range range = new Snapshot.Range(position(folder, ""), position(folder, "~"));
    try {
      return page(snapshot.index(), snapshot.scanPage(range, fullRecords).join());
    } catch (CompletionException e) {
      throw e.getCause() instanceof QuarryException failure ? failure : e;
    }
  }

  private Indexed<Api.Page> scanWithoutPin(Keyspace.Folder folder, Freshness freshness) {
    Scan.Builder scan =
        Scan.newBuilder().setFrom(position(folder, "")).setTo(position(folder, "~"));
    Reply reply = api.send(Request.newBuilder().setScan(scan), freshness);
    try {
      return page(reply.getIndex(), ScanPage.parseFrom(reply.getBody()));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Indexed<Api.Page> page(long index, ScanPage page) {
    List<Item> items =
        page.getBucketsList().stream()
            .flatMap(bucket -> bucket.getObjectsList().stream())
            .map(record -> NativeApi.item(ObjectInfo.of(record)))
            .toList();
    Listed listed = new Listed(items, List.of(), !page.getNext().isEmpty());
    return new Indexed<>(index, new Api.Page(listed, ""));
  }

  static Query all(Keyspace.Folder folder, boolean fullRecords) {
    return new Query(folder.bucket(), folder.name(), "", "", Query.SCAN, fullRecords);
  }

  static ByteString position(Keyspace.Folder folder, String name) {
    return ScanPosition.of(folder.bucket(), ByteString.copyFromUtf8(folder.name() + name));
  }
}
