package quarry.meta.faults.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import quarry.meta.client.Indexed;
import quarry.meta.client.QuarryException;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.Retry.Answer;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Query;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.history.Step;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Gives each HTTP write an id, and sends it through two nodes at once until it is answered. It also
 * sends old writes again, which by then meet other leaders and refilled disks. Needs format level
 * 3.
 */
final class RetryingApi implements Api {
  private static final int ROUNDS = 4;
  private static final int ATTEMPTS_AT_ONCE = 2;
  private static final int KEPT_WRITES = 256;

  /** Well within the 15 minutes for which answers are kept. */
  private static final long KEPT_US = 600_000_000;

  private record Answered(String id, HttpApi.Prepared write, long startUs, Answer answer) {}

  final HttpApi api;
  private final List<Target.Node> nodes;
  private final Recorder recorder;
  private final RandomGenerator random;
  private final List<Answered> kept = new ArrayList<>();

  RetryingApi(HttpApi api, List<Target.Node> nodes, Recorder recorder, RandomGenerator random) {
    this.api = api;
    this.nodes = nodes;
    this.recorder = recorder;
    this.random = random;
  }

  @Override
  public Indexed<Written> write(String bucket, List<Step> steps, boolean returnPrevious) {
    repeatOldWrite();
    String id = UUID.randomUUID().toString();
    long startUs = recorder.nowUs();
    HttpApi.Prepared write = api.prepare(bucket, steps, returnPrevious, id);
    ErrorCode failure = ErrorCode.UNAVAILABLE;
    for (int round = 0; round < ROUNDS; round++) {
      List<Answer> replies = sendAtOnce(write);
      List<Answer> answers = replies.stream().filter(RetryingApi::isAnswer).toList();
      if (!answers.isEmpty()) {
        Answered first = new Answered(id, write, startUs, answers.getFirst());
        answers.stream().skip(1).forEach(again -> record(first, again));
        keep(first);
        return result(first.answer);
      }
      if (replies.stream().anyMatch(reply -> reply.outcome() == ErrorCode.OUTCOME_UNKNOWN)) {
        failure = ErrorCode.OUTCOME_UNKNOWN;
      }
    }
    throw JsonTransport.failure(failure, 0);
  }

  private void repeatOldWrite() {
    kept.removeIf(old -> recorder.nowUs() - old.startUs > KEPT_US);
    if (!kept.isEmpty()) {
      Answered old = Keyspace.any(kept, random);
      Answer again = send(old.write, anyNode());
      if (isAnswer(again)) {
        record(old, again);
      }
    }
  }

  private void keep(Answered write) {
    if (kept.size() == KEPT_WRITES) {
      kept.remove(random.nextInt(KEPT_WRITES));
    }
    kept.add(write);
  }

  private void record(Answered first, Answer again) {
    recorder.record(
        new Event.Retry(first.id, first.startUs, recorder.nowUs(), first.answer, again));
  }

  private List<Answer> sendAtOnce(HttpApi.Prepared write) {
    List<CompletableFuture<Answer>> attempts = new ArrayList<>();
    for (int each = 0; each < ATTEMPTS_AT_ONCE; each++) {
      String node = anyNode();
      attempts.add(
          CompletableFuture.supplyAsync(() -> send(write, node), Thread::startVirtualThread));
    }
    return attempts.stream().map(CompletableFuture::join).toList();
  }

  private String anyNode() {
    return Keyspace.any(nodes, random).address();
  }

  private static Answer send(HttpApi.Prepared write, String node) {
    try {
      Indexed<Written> done = write.sendTo(node);
      return new Answer(
          ErrorCode.OK, done.index(), done.value().version(), done.value().displaced());
    } catch (QuarryException e) {
      return new Answer(e.code(), e.index(), 0, null);
    }
  }

  private static boolean isAnswer(Answer reply) {
    return reply.outcome() != ErrorCode.UNAVAILABLE && reply.outcome() != ErrorCode.OUTCOME_UNKNOWN;
  }

  private static Indexed<Written> result(Answer answer) {
    if (answer.outcome() != ErrorCode.OK) {
      throw JsonTransport.failure(answer.outcome(), answer.index());
    }
    return new Indexed<>(answer.index(), new Written(answer.version(), answer.displaced()));
  }

  @Override
  public void readFrom(String address) {
    api.readFrom(address);
  }

  @Override
  public List<Step> narrowSteps(List<Step> steps) {
    return api.narrowSteps(steps);
  }

  @Override
  public List<String> narrowKeys(List<String> keys) {
    return api.narrowKeys(keys);
  }

  @Override
  public Freshness narrow(Freshness freshness) {
    return api.narrow(freshness);
  }

  @Override
  public Indexed<List<Item>> stat(String bucket, List<String> keys, Freshness freshness) {
    return api.stat(bucket, keys, freshness);
  }

  @Override
  public Indexed<Page> list(Query query, String token, Freshness freshness) {
    return api.list(query, token, freshness);
  }
}
