package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.putIfAbsent;
import static quarry.meta.namespace.Requests.utf8;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/**
 * Repeats keyed JSON writes as a fault run does, but on so few keys that objects often come back.
 * All the attempts at a call that are answered get one answer, and none after the first changes
 * anything.
 */
class RepeatedWritesModelTest {
  private static final List<String> KEYS = List.of("a", "b", "c");

  private record Call(Write write, String id, List<CompletableFuture<Reply>> replies) {
    Request nextAttempt() {
      return Requests.request(write.toBuilder()).toBuilder()
          .setIdempotency(IdempotencyKeys.chosen(Requests.datedKey(id), write))
          .build();
    }

    List<Reply> answers() {
      return replies.stream()
          .map(reply -> reply.getNow(null))
          .filter(reply -> reply != null && isAnswer(reply))
          .toList();
    }
  }

  @Test
  void everyCallHasOneAnswerAndOneEffect() {
    int repeated = 0;
    for (int seed = 0; seed < 100; seed++) {
      repeated += new Run(seed).countRepeatedAnswers();
    }
    assertThat(repeated).isGreaterThan(10_000);
  }

  private static boolean isAnswer(Reply reply) {
    return switch (reply.getError()) {
      case UNAVAILABLE, NOT_LEADER, OUTCOME_UNKNOWN -> false;
      default -> true;
    };
  }

  private static final class Run {
    private final TestNode node = TestNode.with("a");
    private final List<Call> calls = new ArrayList<>();
    private final int seed;
    private final Random random;

    Run(int seed) {
      this.seed = seed;
      this.random = new Random(seed);
    }

    int countRepeatedAnswers() {
      for (int step = 0; step < 150; step++) {
        Call call = new Call(anyWrite("e" + step).build(), "c" + step, new ArrayList<>());
        calls.add(call);
        send(call);
        advance();
        send(call);
        advance();
        if (random.nextBoolean()) {
          repeatRecentCalls();
        }
      }
      node.settle();
      int repeated = 0;
      for (Call call : calls) {
        assertThat(call.answers().stream().distinct())
            .as("seed %d, %s", seed, call.write)
            .hasSizeLessThan(2);
        repeated += Math.max(0, call.answers().size() - 1);
      }
      return repeated;
    }

    private void repeatRecentCalls() {
      node.settle();
      List<ObjectRecord> before = KEYS.stream().map(this::held).toList();
      calls.reversed().stream()
          .limit(8)
          .filter(call -> !call.answers().isEmpty())
          .forEach(this::send);
      node.settle();
      assertThat(KEYS.stream().map(this::held)).as("seed %d", seed).isEqualTo(before);
    }

    private void send(Call call) {
      call.replies.add(node.submit(call.nextAttempt()));
    }

    private void advance() {
      switch (random.nextInt(12)) {
        case 0 -> node.crashAndLead(random.nextInt(2));
        case 1, 2, 3 -> node.commitOne();
        case 4, 5, 6 -> node.settle();
        default -> node.finishReads();
      }
    }

    private Write.Builder anyWrite(String etag) {
      int first = random.nextInt(KEYS.size());
      String key = KEYS.get(first);
      String other = KEYS.get((first + random.nextInt(1, KEYS.size())) % KEYS.size());
      Write.Builder plain = random.nextInt(4) == 0 ? delete(key) : put(key, etag);
      return switch (random.nextInt(10)) {
        case 0, 1, 2, 3 ->
            Requests.write().setRename(Rename.newBuilder().setKey(utf8(key)).setTo(utf8(other)));
        case 4 -> Requests.write().setCopy(Copy.newBuilder().setKey(utf8(key)).setTo(utf8(other)));
        case 5 -> putIfAbsent(key, etag);
        case 6 -> ifMatch(plain, held(random.nextBoolean() ? key : other).getEtag());
        case 7 ->
            Requests.write()
                .setBatch(
                    Batch.newBuilder()
                        .addOps(BatchOp.newBuilder().setDelete(delete(key).getDelete())));
        default -> plain;
      };
    }

    private static Write.Builder ifMatch(Write.Builder write, String etag) {
      if (write.hasPut()) {
        write.getPutBuilder().setIfMatch(etag);
      } else {
        write.getDeleteBuilder().setIfMatch(etag);
      }
      return write;
    }

    private ObjectRecord held(String key) {
      return node.read(Requests.stat(key)).getError() == ErrorCode.OK
          ? node.stat(key)
          : ObjectRecord.newBuilder().setEtag("none").build();
    }
  }
}
