package quarry.meta.faults.workload;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.Indexed;
import quarry.meta.client.QuarryException;
import quarry.meta.client.UnavailableException;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.Retry.Answer;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Query;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.history.Step;
import quarry.meta.protocol.BirthTokens;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Gives each HTTP write an id, and sends it through two nodes at once until it is answered. It also
 * sends old writes again, which by then meet other leaders and refilled disks.
 */
final class RetryingApi implements Api {
  private static final int ROUNDS = 4;
  private static final int ATTEMPTS_AT_ONCE = 2;
  private static final int KEPT_WRITES = 256;

  /** Well within the 15 minutes for which answers are kept. */
  private static final long KEPT_US = 600_000_000;

  private static final long TOKEN_US = 60_000_000;

  /**
   * One call.
   *
   * @param mayRepeat whether the cluster may apply it again while its data is in place
   */
  private record Sent(
      String id,
      String bucket,
      List<Step> steps,
      HttpApi.Prepared write,
      long startUs,
      boolean mayRepeat) {}

  /** The call has taken effect, at this index or before. */
  static final class WrittenBy extends RuntimeException {
    private static final long serialVersionUID = 1;

    final long index;

    WrittenBy(long index) {
      this.index = index;
    }
  }

  private record Answered(Sent call, Answer answer) {}

  /**
   * How one attempt ended.
   *
   * @param mayHaveWritten false if it was refused, even as ambiguous
   */
  private record Attempt(long startUs, long endUs, Answer reply, boolean mayHaveWritten) {}

  final HttpApi api;
  private final String author;
  private final Supplier<BirthToken> tokens;
  private final List<Target.Node> nodes;
  private final Recorder recorder;
  private final RandomGenerator random;
  private final List<Answered> kept = new ArrayList<>();
  private @Nullable BirthToken token;
  private long tokenUs;

  RetryingApi(
      HttpApi api,
      String author,
      Supplier<BirthToken> tokens,
      List<Target.Node> nodes,
      Recorder recorder,
      RandomGenerator random) {
    this.api = api;
    this.author = author;
    this.tokens = tokens;
    this.nodes = nodes;
    this.recorder = recorder;
    this.random = random;
  }

  @Override
  public Indexed<Written> write(String bucket, List<Step> steps, boolean returnPrevious) {
    repeatOldWrite();
    String id = BirthTokens.format(recentToken()) + ":" + UUID.randomUUID();
    long startUs = recorder.nowUs();
    HttpApi.Prepared write = api.prepare(bucket, steps, returnPrevious, id);
    boolean mayRepeat =
        api instanceof S3Api && steps.stream().noneMatch(s -> s.ifAbsent() || s.namesStored());
    Sent call = new Sent(id, bucket, steps, write, startUs, mayRepeat);
    List<Attempt> attempts = new ArrayList<>();
    for (int round = 0;
        round < ROUNDS && attempts.stream().noneMatch(RetryingApi::isAnswer);
        round++) {
      attempts.addAll(sendAtOnce(write));
    }
    Attempt first = firstOf(call, attempts);
    Answered answered = new Answered(call, first.reply);
    // An unknown first attempt only stands for whichever came first, so it may be a resend too.
    if (isAnswer(first)) {
      attempts.remove(first);
    }
    attempts.forEach(again -> record(answered, again));
    if (isAnswer(first)) {
      keep(answered);
    }
    return result(first.reply);
  }

  private BirthToken recentToken() {
    if (token == null || recorder.nowUs() - tokenUs > TOKEN_US) {
      tokenUs = recorder.nowUs();
      try {
        token = tokens.get();
      } catch (UnavailableException _) {
        // The last token is good for some minutes more.
      }
    }
    if (token == null) {
      throw JsonTransport.failure(ErrorCode.UNAVAILABLE, 0);
    }
    return token;
  }

  /** Returns the attempt that tells how the call ended. */
  private static Attempt firstOf(Sent call, List<Attempt> attempts) {
    Optional<Attempt> answered =
        attempts.stream().filter(RetryingApi::isAnswer).min(comparingLong(a -> a.reply.index()));
    Optional<Attempt> unknown =
        attempts.stream()
            .filter(each -> each.reply.outcome() == ErrorCode.OUTCOME_UNKNOWN)
            .max(comparing(Attempt::mayHaveWritten));
    Attempt first = answered.or(() -> unknown).orElse(attempts.getFirst());
    if (call.mayRepeat
        && first.reply.outcome() == ErrorCode.OK
        && unknown.filter(Attempt::mayHaveWritten).isPresent()) {
      // It may have repeated an attempt whose answer was lost, so its index is only an upper bound.
      Answer byThen = new Answer(ErrorCode.OUTCOME_UNKNOWN, first.reply.index(), 0, null);
      return new Attempt(first.startUs, first.endUs, byThen, true);
    }
    return first;
  }

  private void repeatOldWrite() {
    kept.removeIf(old -> recorder.nowUs() - old.call.startUs > KEPT_US);
    if (!kept.isEmpty()) {
      Answered old = Keyspace.any(kept, random);
      record(old, send(old.call.write, anyNode()));
    }
  }

  private void keep(Answered write) {
    if (kept.size() == KEPT_WRITES) {
      kept.remove(random.nextInt(KEPT_WRITES));
    }
    kept.add(write);
  }

  private void record(Answered first, Attempt again) {
    Sent call = first.call;
    ErrorCode outcome = first.answer.outcome();
    boolean mayHaveSucceeded = outcome == ErrorCode.OK || outcome == ErrorCode.OUTCOME_UNKNOWN;
    if (call.mayRepeat && mayHaveSucceeded && again.mayHaveWritten) {
      Answer reply = again.reply;
      Call attempt =
          new Call(Call.S3, "", again.startUs, again.endUs, reply.outcome(), reply.index());
      recorder.record(new Event.Resend(attempt, call.bucket, call.steps, author));
    } else if (isAnswer(again)) {
      recorder.record(
          new Event.Retry(call.id, call.startUs, again.endUs, first.answer, again.reply));
    }
  }

  private List<Attempt> sendAtOnce(HttpApi.Prepared write) {
    List<CompletableFuture<Attempt>> attempts = new ArrayList<>();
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

  private Attempt send(HttpApi.Prepared write, String node) {
    long startUs = recorder.nowUs();
    try {
      Indexed<Written> done = write.sendTo(node);
      Answer reply =
          new Answer(ErrorCode.OK, done.index(), done.value().version(), done.value().displaced());
      return new Attempt(startUs, recorder.nowUs(), reply, true);
    } catch (QuarryException e) {
      boolean mayHaveWritten =
          e.code() == ErrorCode.OUTCOME_UNKNOWN
              && !Replies.AMBIGUOUS_RETRY.getMessage().equals(e.getMessage());
      return new Attempt(
          startUs, recorder.nowUs(), new Answer(e.code(), e.index(), 0, null), mayHaveWritten);
    }
  }

  private static boolean isAnswer(Attempt attempt) {
    ErrorCode outcome = attempt.reply.outcome();
    return outcome != ErrorCode.UNAVAILABLE && outcome != ErrorCode.OUTCOME_UNKNOWN;
  }

  private static Indexed<Written> result(Answer answer) {
    if (answer.outcome() == ErrorCode.OUTCOME_UNKNOWN && answer.index() != 0) {
      throw new WrittenBy(answer.index());
    } else if (answer.outcome() != ErrorCode.OK) {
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
