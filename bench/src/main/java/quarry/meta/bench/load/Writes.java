package quarry.meta.bench.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import quarry.meta.bench.check.TrackedKey;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Records;
import quarry.meta.bench.report.Op;
import quarry.meta.bench.report.Totals;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Sends the mix's writes from one thread: 50% new keys, 10% overwrites of which half are
 * conditional, 30% deletes and 10% renames. New keys are task files, scattered evenly over the
 * directories. Plain overwrites go to popular loaded keys, and the rest to this run's task files.
 */
final class Writes {
  private final Traffic traffic;
  private final KeyPicker picker;

  /** Task files that exist and have no write in flight. */
  private final List<TrackedKey> idle = new ArrayList<>();

  /** On their way back to {@link #idle} from the client's threads; at most the writes in flight. */
  private final Queue<TrackedKey> returned = new ConcurrentLinkedQueue<>();

  private record Effect(TrackedKey key, TrackedKey.Version version) {
    static Effect begin(TrackedKey key, long stamp) {
      return new Effect(key, key.begin(stamp));
    }
  }

  Writes(Traffic traffic, KeyPicker picker) {
    this.traffic = traffic;
    this.picker = picker;
  }

  void send(long due) {
    for (TrackedKey key; (key = returned.poll()) != null; ) {
      idle.add(key);
    }
    int percentile = picker.random.nextInt(100);
    if (percentile < 5) {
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

  /** How this run changed the totals. Call once every write has ended. */
  Totals totals() throws IOException {
    List<TrackedKey> tasks = new ArrayList<>();
    traffic.history.forEachTask(tasks::add);
    Totals totals = new Totals();
    for (TrackedKey task : tasks) {
      long stamp = task.inDoubt() ? lookUp(task) : task.stamp();
      if (stamp != TrackedKey.ABSENT) {
        String storageClass = Records.storageClass(task.owner(), stamp);
        totals.add(task.directory().bucket(), storageClass, 1, Records.size(task.owner(), stamp));
      }
    }
    return totals;
  }

  private long lookUp(TrackedKey task) throws IOException {
    Reply reply = traffic.sessions.call(Requests.stat(task.directory().bucket(), task.name()));
    if (reply.getError() != ErrorCode.OK && reply.getError() != ErrorCode.NO_SUCH_KEY) {
      throw new IOException("cannot learn how a write ended: " + reply.getMessage());
    }
    ObjectRecord record = Traffic.record(reply);
    return record == null ? TrackedKey.ABSENT : Records.stampOf(record, task.owner(), false);
  }

  private void put(long due, TrackedKey key) {
    long stamp = traffic.history.newStamp();
    ObjectRecord record = Records.create(key.name(), key.owner(), stamp);
    write(due, Requests.put(bucket(key), record), Effect.begin(key, stamp));
  }

  private void overwriteIfUnchanged(long due, TrackedKey task) {
    String etag = Records.etag(task.owner(), task.stamp());
    long stamp = traffic.history.newStamp();
    ObjectRecord record = Records.create(task.name(), task.owner(), stamp);
    write(due, Requests.putIfMatch(bucket(task), record, etag), Effect.begin(task, stamp));
  }

  private void delete(long due, TrackedKey task) {
    write(due, Requests.delete(bucket(task), task.name()), Effect.begin(task, TrackedKey.ABSENT));
  }

  private void rename(long due, TrackedKey task) {
    TrackedKey target = traffic.history.newTask(task.directory());
    write(
        due,
        Requests.rename(bucket(task), task.name(), target.name()),
        Effect.begin(target, task.stamp()),
        Effect.begin(task, TrackedKey.ABSENT));
  }

  private void write(long due, Request request, Effect... effects) {
    traffic.sessions.writer().handle(request, reply -> onReply(due, reply, effects));
  }

  private void onReply(long due, Reply reply, Effect[] effects) {
    switch (reply.getError()) {
      case OK -> {
        for (Effect effect : effects) {
          effect.version.tookEffectAt(reply.getIndex());
        }
        traffic.history.acknowledge(reply.getIndex());
        traffic.recent.add(effects[0].key);
        release(effects);
        traffic.recorder.answered(Op.WRITE, due, 0);
        return;
      }
      case UNAVAILABLE -> {
        for (Effect effect : effects) {
          effect.version.certainlyFailed();
        }
        release(effects);
      }
      case NO_SUCH_KEY, NO_SUCH_BUCKET, PRECONDITION_FAILED ->
          traffic.recorder.wrong("a write to " + effects[0].key.name() + ": " + reply.getError());
      default -> {} // It may have happened, so its keys stay in doubt and are not written again.
    }
    traffic.recorder.failed(Op.WRITE, due, reply.getError() + " " + reply.getMessage());
  }

  private void release(Effect[] effects) {
    for (Effect effect : effects) {
      if (effect.key.isTask() && effect.key.stamp() != TrackedKey.ABSENT) {
        returned.add(effect.key);
      }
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

  private @Nullable TrackedKey trackIfOurs(int key) {
    return traffic.plan.shard().owns(key)
        ? traffic.history.track(traffic.dataset.directoryOf(key), key)
        : null;
  }

  private TrackedKey newTask() {
    Directory directory = traffic.dataset.directoryOf(picker.uniform());
    return traffic.history.newTask(directory);
  }

  private TrackedKey takeIdle() {
    Collections.swap(idle, picker.random.nextInt(idle.size()), idle.size() - 1);
    return idle.removeLast();
  }

  private static String bucket(TrackedKey key) {
    return key.directory().bucket();
  }
}
