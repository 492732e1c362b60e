package quarry.meta.bench.load;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import quarry.meta.bench.check.Checker;
import quarry.meta.bench.check.TrackedKey;
import quarry.meta.bench.check.WrongAnswer;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.report.Op;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/** Sends a workload's reads from one thread. Their answers are checked on the client's threads. */
final class Reads {
  private static final int PROBE_KEYS = 2;
  private static final int SMALL_LIST_KEYS = 20;

  /** Tries to find a place with a whole page after it. Small datasets may have none. */
  private static final int PAGE_DRAWS = 20;

  /** Tries to find a recent write among the keys that are read, which may be a twentieth. */
  private static final int RECENT_DRAWS = 100;

  private final Traffic traffic;
  private final KeyPicker picker;
  private final Supplier<Sender> sender;
  private final UnaryOperator<Op> timedAs;
  private final Freshness freshness;

  /** Names the history, which spares the client from copying each request to add it. */
  private final Request.Builder stat;

  Reads(Traffic traffic, KeyPicker picker) {
    this(traffic, picker, traffic.sessions::openLoopReader, UnaryOperator.identity());
  }

  Reads(Traffic traffic, KeyPicker picker, Supplier<Sender> sender, UnaryOperator<Op> timedAs) {
    this.sender = sender;
    this.timedAs = timedAs;
    this.traffic = traffic;
    this.picker = picker;
    this.stat = Request.newBuilder().setHistoryId(traffic.sessions.historyId());
    this.freshness = new Freshness(traffic.history, traffic.plan.maxStalenessMs());
  }

  void send(long due) {
    switch (traffic.plan.workload().reads.draw(picker.random)) {
      case HIT -> hit(due);
      case RECENTLY_WRITTEN -> recentlyWritten(due);
      case MISS -> miss(due);
      case PROBE -> files(due, PROBE_KEYS);
      case FILES -> files(due, Limits.PAGE_KEYS);
      case SUBDIRECTORIES -> subdirectories(due, Op.SMALL_LIST, SMALL_LIST_KEYS);
      case PAGE -> page(due);
      case PAGE_OF_SUBDIRECTORIES -> subdirectories(due, Op.PAGE, Limits.PAGE_KEYS);
    }
  }

  private void hit(long due) {
    long key = picker.forStat();
    Directory directory = traffic.dataset.directoryOf(key);
    read(
        Op.STAT,
        due,
        stat(directory, directory.fileName(key).finish()),
        traffic.expectFile(directory, key));
  }

  private void recentlyWritten(long due) {
    int id = pickRecent();
    if (id == 0) {
      hit(due);
      return;
    }
    TrackedKey key = traffic.history.key(id);
    read(
        Op.STAT,
        due,
        Requests.stat(key.directory().bucket(), key.name()),
        reply -> {
          traffic.checker.tracked(key, Traffic.record(reply), reply.getIndex());
          return reply.getError() == ErrorCode.OK ? 1 : 0;
        });
  }

  private int pickRecent() {
    for (int draw = 0; draw < RECENT_DRAWS; draw++) {
      int id = traffic.recent.pick(picker.random);
      if (id == 0 || picker.covers(traffic.history.key(id).directory())) {
        return id;
      }
    }
    return 0;
  }

  private void miss(long due) {
    long key = picker.forStat();
    Directory directory = traffic.dataset.directoryOf(key);
    ByteString name = directory.missingName(key).finish();
    read(
        Op.STAT,
        due,
        stat(directory, name),
        reply -> {
          if (reply.getError() == ErrorCode.OK) {
            throw new WrongAnswer(name.toStringUtf8() + " exists, but was never written");
          }
          return 0;
        });
  }

  private void files(long due, int maxKeys) {
    Directory directory = popularDirectory();
    Request list = Requests.list(directory.bucket(), directory.prefix(), "/", "", maxKeys);
    read(Op.SMALL_LIST, due, list, objects(directory, false, maxKeys));
  }

  void page(long due) {
    Directory start = popularDirectory();
    for (int draw = 1; draw < PAGE_DRAWS && start.keysFromHere() < Limits.PAGE_KEYS; draw++) {
      start = popularDirectory();
    }
    Request list = Requests.list(start.bucket(), "", "", start.prefix(), Limits.PAGE_KEYS);
    read(Op.PAGE, due, list, objects(start, true, Limits.PAGE_KEYS));
  }

  /** Lists a whole parent if it is small, and otherwise a page from somewhere within it. */
  private void subdirectories(long due, Op op, int pageKeys) {
    Directory picked = popularDirectory();
    Directory first = picked.firstSibling();
    boolean whole = first.siblingsFromHere() <= pageKeys;
    Directory start = whole ? first : picked;
    int maxKeys = whole ? Limits.PAGE_KEYS : pageKeys;
    String parent = start.parentPrefix();
    String child = start.siblingPrefix(parent, 0);
    String after = whole ? "" : child.substring(0, child.length() - 1);
    read(
        op,
        due,
        Requests.list(start.bucket(), parent, "/", after, maxKeys),
        reply -> {
          ObjectPage page = Traffic.page(reply);
          Checker.subdirectories(start, maxKeys, page, reply.getIndex());
          return page.getPrefixesCount();
        });
  }

  private Traffic.Check objects(Directory start, boolean wholeBucket, int maxKeys) {
    return reply ->
        traffic.checker.objects(start, wholeBucket, maxKeys, reply.getBody(), reply.getIndex());
  }

  private Request stat(Directory directory, ByteString key) {
    return stat.setStat(Stat.newBuilder().setBucket(directory.bucket()).setKey(key)).build();
  }

  private Directory popularDirectory() {
    return traffic.dataset.directoryOf(picker.popular());
  }

  private void read(Op op, long due, Request request, Traffic.Check check) {
    long floor = freshness.floor();
    sender
        .get()
        .send(
            freshness.askedIn(request),
            reply -> traffic.onRead(timedAs.apply(op), due, floor, reply, check));
  }
}
