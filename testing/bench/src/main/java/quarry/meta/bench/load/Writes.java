package quarry.meta.bench.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import quarry.meta.bench.check.TrackedKey;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Records;
import quarry.meta.bench.report.Op;
import quarry.meta.bench.report.Totals;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Sends the mix's writes from one thread: 50% new keys, 10% overwrites of which half are
 * conditional, 30% deletes and 10% renames. New keys are task files, scattered evenly over the
 * directories. Plain overwrites go to popular loaded keys, and the rest to this run's task files.
 * Cold writes all go to loaded keys. Half of them are deletes if nothing is read, since a reader
 * could not tell another shard's delete from a lost key. Iceberg's writes are 50% new keys, 40%
 * deletes of loaded keys and 10% overwrites.
 */
final class Writes {
  /** A fault can leave a hundred thousand writes in doubt, which one by one take ten minutes. */
  private static final int LOOK_UPS_AT_ONCE = 256;

  private final Traffic traffic;
  private final KeyPicker picker;
  private final IdleTasks idle = new IdleTasks();

  /** The ids of the loaded keys that have been deleted. */
  private final BitSet deleted = new BitSet();

  Writes(Traffic traffic, KeyPicker picker) {
    this.traffic = traffic;
    this.picker = picker;
  }

  void send(long due) {
    int percentile = picker.random.nextInt(100);
    if (traffic.plan.workload() == Workload.COLD_WRITES) {
      sendCold(due, freeLoadedKey(), percentile < 50 && traffic.plan.reads() == 0);
    } else if (traffic.plan.workload() == Workload.ICEBERG) {
      if (percentile < 40) {
        sendCold(due, oldKey(), true);
      } else {
        put(due, percentile < 50 ? freeLoadedKey() : newTask());
      }
    } else if (percentile < 5) {
      put(due, freeLoadedKey());
    } else if (percentile < 55 || idle.isEmpty()) {
      put(due, newTask());
    } else if (percentile < 60) {
      overwriteIfUnchanged(due, takeIdle());
    } else if (percentile < 90) {
      delete(due, takeIdle());
    } else {
      rename(due, takeIdle());
    }
  }

  /** Puts back the loaded keys that were deleted. Call once every write has ended. */
  void restoreLoadedKeys() throws IOException, InterruptedException {
    BulkWriter writer = new BulkWriter(traffic.sessions);
    long[] keys =
        deleted.stream().mapToLong(id -> traffic.history.key(id).number()).sorted().toArray();
    for (int next = 0; next < keys.length; ) {
      String bucket = traffic.dataset.directoryOf(keys[next]).bucket();
      List<ObjectRecord> batch = new ArrayList<>();
      for (; next < keys.length && batch.size() < Limits.BATCH_KEYS; next++) {
        Directory directory = traffic.dataset.directoryOf(keys[next]);
        if (!directory.bucket().equals(bucket)) {
          break;
        }
        batch.add(Records.create(directory.fileKey(keys[next]), keys[next], Records.LOADED));
      }
      writer.send(Requests.putAll(bucket, batch));
    }
    writer.finish();
  }

  /** How this run changed the totals. Call once every write has ended. */
  Totals totals() throws IOException {
    Totals totals = new Totals();
    List<TrackedKey> doubtful = new ArrayList<>();
    for (int id = 1; id <= traffic.history.lastId(); id++) {
      TrackedKey task = traffic.history.key(id);
      if (task.isTask() && task.inDoubt()) {
        doubtful.add(task);
      } else if (task.isTask()) {
        add(totals, task, task.stamp());
      }
    }
    try {
      doubtful.stream()
          .gather(Gatherers.mapConcurrent(LOOK_UPS_AT_ONCE, this::withStamp))
          .forEach(found -> add(totals, found.getKey(), found.getValue()));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return totals;
  }

  private static void add(Totals totals, TrackedKey task, long stamp) {
    if (stamp != TrackedKey.ABSENT) {
      String storageClass = Records.storageClass(task.owner(), stamp);
      totals.add(task.directory().bucket(), storageClass, 1, Records.size(task.owner(), stamp));
    }
  }

  private Map.Entry<TrackedKey, Long> withStamp(TrackedKey task) {
    try {
      return Map.entry(task, lookUp(task));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long lookUp(TrackedKey task) throws IOException {
    Reply reply = traffic.sessions.call(Requests.stat(task.directory().bucket(), task.name()));
    if (reply.getError() != ErrorCode.OK && reply.getError() != ErrorCode.NO_SUCH_KEY) {
      throw new IOException("cannot learn how a write ended: " + reply.getMessage());
    }
    ObjectRecord record = Traffic.record(reply);
    return record == null ? TrackedKey.ABSENT : Records.stampOf(record, task.owner(), false);
  }

  private void sendCold(long due, TrackedKey key, boolean mayDelete) {
    if (mayDelete && !key.isTask() && !deleted.get(key.id())) {
      deleted.set(key.id());
      delete(due, key);
    } else {
      put(due, key);
    }
  }

  private void put(long due, TrackedKey key) {
    long stamp = traffic.history.newStamp();
    ObjectRecord record = Records.create(key.name(), key.owner(), stamp);
    key.begin(stamp);
    write(due, Requests.put(bucket(key), record), key);
  }

  private void overwriteIfUnchanged(long due, TrackedKey task) {
    String etag = Records.etag(task.owner(), task.stamp());
    long stamp = traffic.history.newStamp();
    ObjectRecord record = Records.create(task.name(), task.owner(), stamp);
    task.begin(stamp);
    write(due, Requests.putIfMatch(bucket(task), record, etag), task);
  }

  private void delete(long due, TrackedKey key) {
    key.begin(TrackedKey.ABSENT);
    write(due, Requests.delete(bucket(key), key.name()), key);
  }

  private void rename(long due, TrackedKey task) {
    TrackedKey target = traffic.history.newTask(task.directory());
    target.begin(task.stamp());
    task.begin(TrackedKey.ABSENT);
    write(due, Requests.rename(bucket(task), task.name(), target.name()), target, task);
  }

  private void write(long due, Request request, TrackedKey... keys) {
    traffic.sessions.writer().send(request, reply -> onReply(due, reply, keys));
  }

  private void onReply(long due, Reply reply, TrackedKey[] keys) {
    switch (reply.getError()) {
      case OK -> {
        for (TrackedKey key : keys) {
          key.tookEffectAt(reply.getIndex());
          release(key);
        }
        traffic.history.acknowledge(reply.getIndex());
        traffic.recent.add(keys[0].id());
        traffic.recorder.answered(Op.WRITE, due, 0);
        return;
      }
      case UNAVAILABLE -> {
        for (TrackedKey key : keys) {
          key.certainlyFailed();
          release(key);
        }
      }
      case NO_SUCH_KEY, NO_SUCH_BUCKET, PRECONDITION_FAILED ->
          traffic.recorder.wrong("a write to " + keys[0].name() + ": " + reply.getError());
      default -> {} // It may have happened, so its keys stay in doubt and are not written again.
    }
    traffic.recorder.failed(Op.WRITE, due, reply.getError() + " " + reply.getMessage());
  }

  private void release(TrackedKey key) {
    if (key.isTask() && key.stamp() != TrackedKey.ABSENT) {
      idle.add(key.id());
    }
  }

  /** A popular key that is ours and not being written; failing that, a new key. */
  private TrackedKey freeLoadedKey() {
    for (int draw = 0; draw < 8 * traffic.plan.shard().count(); draw++) {
      TrackedKey key = trackIfOurs(picker.popular());
      if (key != null && !key.inDoubt()) {
        return key;
      }
    }
    return newTask();
  }

  /** Any loaded key that is free, but a directory's first, so that no directory vanishes. */
  private TrackedKey oldKey() {
    for (int draw = 0; draw < 8; draw++) {
      long number = picker.uniform();
      Directory directory = traffic.dataset.directoryOf(number);
      if (number != directory.firstKey()) {
        TrackedKey key = traffic.history.track(directory, number);
        if (!key.inDoubt() && !deleted.get(key.id())) {
          return key;
        }
      }
    }
    return newTask();
  }

  private @Nullable TrackedKey trackIfOurs(long key) {
    return traffic.plan.shard().owns(key)
        ? traffic.history.track(traffic.dataset.directoryOf(key), key)
        : null;
  }

  private TrackedKey newTask() {
    Directory directory = traffic.dataset.directoryOf(picker.forNewFile());
    return traffic.history.newTask(directory);
  }

  private TrackedKey takeIdle() {
    return traffic.history.key(idle.takeAny(picker.random));
  }

  private static String bucket(TrackedKey key) {
    return key.directory().bucket();
  }
}
