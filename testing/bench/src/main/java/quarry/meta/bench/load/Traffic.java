package quarry.meta.bench.load;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import quarry.meta.bench.check.Checker;
import quarry.meta.bench.check.WriteHistory;
import quarry.meta.bench.check.WrongAnswer;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Text;
import quarry.meta.bench.report.Op;
import quarry.meta.bench.report.Recorder;
import quarry.meta.protocol.ObjectPages;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;

/** What the threads of one run share. Thread-safe. */
final class Traffic {
  final Plan plan;
  final Dataset dataset;
  final Sessions sessions;
  final Schedule schedule;
  final Recorder recorder;
  final WriteHistory history;
  final Checker checker;
  final RecentWrites recent;
  private final SplittableRandom seeds;

  /** Checks the content of an answer, and returns how many entries it held. */
  interface Check {
    int entries(Reply reply) throws InvalidProtocolBufferException;
  }

  Traffic(Plan plan, Sessions sessions, Schedule schedule, int trial) {
    this.plan = plan;
    this.sessions = sessions;
    this.schedule = schedule;
    dataset = plan.dataset();
    recorder = new Recorder(schedule.startNanos(), schedule.seconds());
    history = new WriteHistory(dataset, sessions.answers() != Sessions.Answers.WITHOUT_INDEXES);
    checker =
        new Checker(
            history,
            /* statsHaveLocations= */ sessions.answers() != Sessions.Answers.WITHOUT_LOCATIONS);
    recent = new RecentWrites(plan.writes() / plan.shard().count());
    seeds = new SplittableRandom(Text.hash(plan.seed(), (long) trial << 32 | plan.shard().index()));
  }

  KeyPicker newPicker() {
    return newPicker(KeyShare.all(dataset));
  }

  synchronized KeyPicker newPicker(KeyShare share) {
    return new KeyPicker(dataset, share, plan.workload().skew, plan.seed(), seeds.split());
  }

  /**
   * Times and checks the reply to a read.
   *
   * @param floor the highest index acknowledged before the read was sent
   */
  void onRead(Op op, long dueNanos, long floor, Reply reply, Check check) {
    ErrorCode code = reply.getError();
    if (code != ErrorCode.OK && code != ErrorCode.NO_SUCH_KEY && code != ErrorCode.NO_SUCH_BUCKET) {
      recorder.failed(op, dueNanos, code + " " + reply.getMessage());
      return;
    }
    int entries = 0;
    try {
      Checker.fresh(reply.getIndex(), floor);
      if (code == ErrorCode.NO_SUCH_BUCKET) {
        throw new WrongAnswer("a bucket is missing at " + reply.getIndex());
      }
      entries = check.entries(reply);
    } catch (WrongAnswer | InvalidProtocolBufferException e) {
      recorder.wrong(e.toString());
    }
    recorder.answered(op, dueNanos, entries);
  }

  /** The check for a stat of a loaded key. */
  Check expectFile(Directory directory, long key) {
    return reply -> {
      checker.file(directory, key, record(reply), reply.getIndex());
      return 1;
    };
  }

  static @Nullable ObjectRecord record(Reply stat) throws InvalidProtocolBufferException {
    return stat.getError() == ErrorCode.OK ? ObjectRecord.parseFrom(stat.getBody()) : null;
  }

  static ObjectPage page(Reply list) throws InvalidProtocolBufferException {
    return ObjectPages.parse(list.getBody());
  }
}
