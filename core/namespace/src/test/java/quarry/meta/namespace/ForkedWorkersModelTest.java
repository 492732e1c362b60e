package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.utf8;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.state.AnswerClock;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.SdkAttempt;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/**
 * P7 for an SDK's ids. Each pool of forked workers makes one write under one id, for hours. Its
 * attempts have any number and date, so each may be a new call, a retry or a proxy's resend. They
 * overlap with each other, with other writers and with changes of leader, and the log judges them.
 */
class ForkedWorkersModelTest {
  private static final List<String> KEYS = List.of("a", "b");

  /** So few that other writers often bring back what a pool wrote. */
  private static final List<String> ETAGS = List.of("x", "y");

  private enum Ending {
    SUCCESS,
    REFUSAL,
    AMBIGUOUS,
    /** The leader changed, and the attempt may have committed. */
    LOST,
    NOT_DECIDED
  }

  /**
   * @param logBefore how long the log was when it was sent
   */
  private record Attempt(long logBefore, CompletableFuture<Reply> reply) {
    Ending ending() {
      return switch (reply.join().getError()) {
        case OK -> Ending.SUCCESS;
        case NO_SUCH_KEY, PRECONDITION_FAILED -> Ending.REFUSAL;
        case UNAVAILABLE, NOT_LEADER -> Ending.NOT_DECIDED;
        case OUTCOME_UNKNOWN ->
            reply.join().getCause() == Cause.REPEATED ? Ending.AMBIGUOUS : Ending.LOST;
        default -> throw new AssertionError(reply.join());
      };
    }
  }

  /** Its name is also its credential's, which the log gives as the author of its changes. */
  private record Pool(
      String name, String key, Write write, boolean isConditional, List<Attempt> attempts) {
    long count(Ending ending) {
      return attempts.stream().filter(attempt -> attempt.ending() == ending).count();
    }
  }

  private final Map<Ending, Integer> seen = new EnumMap<>(Ending.class);
  private int appliedAgain;

  @Test
  void anIdChangesDataOnceWinsOnceAndIsNeverDropped() {
    for (int seed = 0; seed < 100; seed++) {
      new Run(seed).run();
    }
    assertThat(seen.keySet()).containsExactlyInAnyOrder(Ending.values());
    assertThat(appliedAgain).isGreaterThan(500);
  }

  private final class Run {
    private final TestNode node = TestNode.with("a", "source");
    private final List<Pool> pools = new ArrayList<>();
    private final int seed;
    private final Random random;

    Run(int seed) {
      this.seed = seed;
      this.random = new Random(seed);
    }

    void run() {
      for (int step = 0; step < 300; step++) {
        int draw = random.nextInt(40);
        if (pools.isEmpty() || draw < 3) {
          pools.add(newPool("pool-" + step));
        } else if (draw < 10) {
          node.submit(Requests.request(otherWrite()));
        } else if (draw == 10) {
          passTenMinutes();
        } else {
          send(anyOf(pools.subList(Math.max(0, pools.size() - 4), pools.size())));
        }
        switch (random.nextInt(12)) {
          case 0 -> node.crashAndLead(random.nextInt(2));
          case 1, 2, 3 -> node.commitOne();
          case 4, 5, 6 -> node.settle();
          default -> node.finishReads();
        }
      }
      node.settle();
      Changes page = new Changes(0, ChangeFilter.NONE, false);
      node.log.forEach(entry -> page.add(entry.index(), 0, entry.bytes()));
      List<ChangeEntry> log =
          assertDoesNotThrow(() -> ChangePage.parseFrom(page.finish())).getEntriesList();
      pools.forEach(pool -> judge(pool, log));
    }

    /** Every pool is heard from first, so none is ever silent for as long as ids are kept. */
    private void passTenMinutes() {
      node.settle();
      pools.forEach(this::probe);
      for (long step = 0; step < 600 / AnswerClock.STEP.toSeconds(); step++) {
        node.nanos += AnswerClock.STEP.toNanos();
        node.write(put("clock", "e"));
      }
    }

    /** With nothing in flight, the ending of an attempt that follows a success is certain. */
    private void probe(Pool pool) {
      boolean hasSucceeded = pool.count(Ending.SUCCESS) > 0;
      String left =
          pool.write.hasCopy() ? held("source") : pool.write.getPut().getRecord().getEtag();
      boolean mayRepeat = !pool.isConditional && held(pool.key).equals(left);
      send(pool);
      node.settle();
      if (hasSucceeded) {
        assertThat(pool.attempts.getLast().ending())
            .as("seed %d, %s", seed, pool.write)
            .isEqualTo(mayRepeat ? Ending.SUCCESS : Ending.AMBIGUOUS);
      }
    }

    private void judge(Pool pool, List<ChangeEntry> log) {
      String what = "seed %d, %s".formatted(seed, pool.write);
      List<Change> own =
          log.stream()
              .flatMap(entry -> entry.getChangesList().stream())
              .filter(change -> change.getBy().equals(pool.name))
              .toList();
      long successes = pool.count(Ending.SUCCESS);
      long allowed = pool.count(Ending.REFUSAL) > 0 ? 0 : pool.isConditional ? 1 : Long.MAX_VALUE;
      assertThat(successes).as(what).isLessThanOrEqualTo(allowed);
      assertThat((long) own.size())
          .as(what)
          .isLessThanOrEqualTo(Math.min(allowed, successes + pool.count(Ending.LOST)));
      assertThat(own.stream().skip(1))
          .as(what)
          .allMatch(change -> change.getBefore().getEtag().equals(change.getAfter().getEtag()));
      appliedAgain += Math.max(0, own.size() - 1);
      for (Attempt attempt : pool.attempts) {
        seen.merge(attempt.ending(), 1, Integer::sum);
        if (attempt.ending() == Ending.SUCCESS) {
          Reply reply = attempt.reply.join();
          assertThat(reply.getIndex()).as(what).isGreaterThan(attempt.logBefore);
          assertThat(isInLog(pool, reply, log)).as(what).isTrue();
        }
      }
    }

    /** A put has its own version at its index. For a delete, the key is absent at some point. */
    private boolean isInLog(Pool pool, Reply success, List<ChangeEntry> log) {
      long version = Requests.body(success, WriteResult.parser()).getVersion();
      boolean deletes = !pool.write.hasPut() && !pool.write.hasCopy();
      boolean wasAbsent = true;
      boolean isFound = false;
      for (ChangeEntry entry : log) {
        for (Change change : entry.getChangesList()) {
          if (change.getKey().equals(utf8(pool.key)) && entry.getIndex() < success.getIndex()) {
            wasAbsent = !change.hasAfter();
          } else if (change.getKey().equals(utf8(pool.key))
              && entry.getIndex() == success.getIndex()) {
            isFound |= deletes ? !change.hasAfter() : change.getAfter().getVersion() == version;
          }
        }
      }
      return isFound || (deletes && wasAbsent);
    }

    private void send(Pool pool) {
      SdkAttempt number = SdkAttempt.forNumber(random.nextInt(3));
      Request.Builder request =
          Request.newBuilder()
              .setWrite(pool.write)
              .setCaller(pool.name)
              .setIdempotency(IdempotencyKeys.ofInvocation("inherited", number, pool.write, ""));
      // Nodes of 0.5.0 send the date, and it mostly grows.
      request.getIdempotencyBuilder().setSignedAt(node.log.size() + random.nextInt(5));
      pool.attempts.add(new Attempt(node.log.size(), node.submit(request.build())));
    }

    private Pool newPool(String name) {
      String key = anyOf(KEYS);
      int form = random.nextInt(10);
      Write.Builder write = random.nextInt(3) == 0 ? delete(key) : put(key, anyOf(ETAGS));
      Put.Builder put = Requests.putOf(key, anyOf(ETAGS));
      switch (form) {
        case 0 -> write.setPut(put.setIfAbsent(true));
        case 1 -> write.setPut(put.setIfMatch(anyOf(ETAGS)));
        case 2 -> write.getDeleteBuilder().setKey(utf8(key)).setIfExists(true);
        case 3 -> write.getTestBuilder().getEtagInBuilder().addAllEtags(ETAGS);
        case 4 -> write.setCopy(Copy.newBuilder().setKey(utf8("source")).setTo(utf8(key)));
        case 5 -> write.getBatchBuilder().addOpsBuilder().setDelete(delete(key).getDelete());
        default -> {}
      }
      return new Pool(name, key, write.build(), form <= 3, new ArrayList<>());
    }

    private Write.Builder otherWrite() {
      return switch (random.nextInt(6)) {
        case 0, 1 -> delete(anyOf(KEYS));
        case 2 -> put("source", anyOf(ETAGS));
        default -> put(anyOf(KEYS), anyOf(ETAGS));
      };
    }

    private String held(String key) {
      return node.read(Requests.stat(key)).getError() == ErrorCode.OK
          ? node.stat(key).getEtag()
          : "";
    }

    private <T> T anyOf(List<T> all) {
      return all.get(random.nextInt(all.size()));
    }
  }
}
