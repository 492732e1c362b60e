package quarry.meta.namespace;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.SessionEvent;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/**
 * Random writes and reads against {@link Model}, with the steps of the pipeline in random order,
 * tiny caches, crashes and retries.
 */
class NamespaceModelTest {
  @Property(tries = 400)
  void agreesWithASortedMap(@ForAll long seed) {
    new Scenario(new Random(seed)).run();
  }

  @Property(tries = 100)
  void alsoWhenRowsShareReads(@ForAll long seed) {
    Scenario scenario = new Scenario(new Random(seed));
    scenario.node.rowsPerRead = 4;
    scenario.run();
  }

  private record Sent(Request request, CompletableFuture<Reply> reply) {}

  private static final class Scenario {
    private final Random random;
    private final RandomRequests requests;
    private final TestNode node;
    private final long session;
    private final TreeMap<Long, Sent> unanswered = new TreeMap<>();

    /** By sequence number: what the model made of each write, in the order of the log. */
    private final Map<Long, ErrorCode> outcomes = new HashMap<>();

    private final Map<Long, Long> indexes = new HashMap<>();
    private final Model model = new Model();
    private final TreeMap<Long, Model> modelByIndex = new TreeMap<>(Map.of(0L, new Model()));
    private long sequence;

    Scenario(Random random) {
      this.random = random;
      requests = new RandomRequests(random);
      WriteLimits limits =
          new WriteLimits(
              9999,
              1 << 20,
              1 + random.nextInt(400),
              1 + random.nextInt(3),
              9,
              999,
              999,
              Duration.ofDays(1),
              100);
      node = new TestNode(limits, 1L << random.nextInt(21));
      session = node.openSession();
    }

    void run() {
      for (int step = 0; step < 600; step++) {
        step();
        checkAnswers();
      }
      node.settle();
      checkAnswers();
      assertThat(unanswered).isEmpty();
      assertThat(mirror()).isEqualTo(model.objects);
      assertThat(node.namespace.totals().objects()).isEqualTo(model.objects.size());
      assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
    }

    private void step() {
      switch (random.nextInt(12)) {
        case 0, 1 -> send();
        case 2, 3 -> runAny(node.reads);
        case 4, 5 -> runAny(node.completions);
        case 6, 7 -> node.commitOne();
        case 8 -> node.apply(1 + random.nextInt(3));
        case 9 -> checkStat(requests.key());
        case 10 -> IntStream.range(0, 5).forEach(_ -> checkList(requests.list()));
        default -> flushOrCrash();
      }
    }

    private void send() {
      sequence++;
      long settledBelow = unanswered.isEmpty() ? sequence : unanswered.firstKey();
      Request request = Requests.request(requests.write(), session, sequence, settledBelow);
      unanswered.put(sequence, new Sent(request, node.submit(request)));
    }

    private void runAny(List<Runnable> tasks) {
      if (!tasks.isEmpty()) {
        tasks.remove(random.nextInt(tasks.size())).run();
        node.pipeline.poll();
      }
    }

    private void flushOrCrash() {
      if (random.nextInt(10) != 0) {
        node.namespace.requestFlush();
        return;
      }
      node.crashAndLead(random.nextInt(3));
      unanswered.replaceAll((_, sent) -> new Sent(sent.request, node.submit(sent.request)));
      node.settle();
    }

    /** Writes may pass each other, so the model takes them in the order of the log. */
    private void checkAnswers() {
      for (LoggedPayload logged : node.log) {
        if (logged.index() > modelByIndex.lastKey()) {
          Payload.decode(logged.bytes()).events().forEach(this::follow);
          modelByIndex.put(logged.index(), model.copy());
        }
      }
      for (Sent sent : List.copyOf(unanswered.values())) {
        if (sent.reply.isDone()) {
          long number = sent.request.getWriteId().getSequence();
          assertThat(sent.reply.join().getError()).isEqualTo(outcomes.get(number));
          assertThat(sent.reply.join().getIndex()).isEqualTo(indexes.get(number));
          unanswered.remove(number);
        }
      }
    }

    private void follow(SessionEvent event) {
      if (event instanceof SessionEvent.Answered answered) {
        long number = answered.sequence();
        Write write = requireNonNull(unanswered.get(number)).request.getWrite();
        unanswered.headMap(number).forEach((earlier, sent) -> checkOrder(earlier, sent, write));
        ErrorCode outcome = model.write(write);
        assertThat(outcomes.put(number, outcome)).as("decided once").isNull();
        indexes.put(number, modelByIndex.lastKey() + 1);
      }
    }

    /** A write may pass an earlier one only if each names keys, and they share none. */
    private void checkOrder(long earlier, Sent sent, Write later) {
      if (!outcomes.containsKey(earlier)) {
        assertThat(keysOf(later)).isNotEmpty();
        assertThat(keysOf(sent.request.getWrite()))
            .as("the keys of write %d, which was passed", earlier)
            .isNotEmpty()
            .doesNotContainAnyElementsOf(keysOf(later));
      }
    }

    private static List<ByteString> keysOf(Write write) {
      return switch (write.getKindCase()) {
        case PUT -> List.of(write.getPut().getRecord().getKey());
        case DELETE -> List.of(write.getDelete().getKey());
        case RENAME -> List.of(write.getRename().getKey(), write.getRename().getTo());
        case BATCH ->
            write.getBatch().getOpsList().stream()
                .map(op -> op.hasPut() ? op.getPut().getRecord().getKey() : op.getDelete().getKey())
                .toList();
        default -> List.of();
      };
    }

    private Model modelFor(Reply reply) {
      assertThat(reply.getIndex()).isEqualTo(node.namespace.appliedIndex());
      Model expected = modelByIndex.floorEntry(reply.getIndex()).getValue();
      assertThat(reply.getError() != ErrorCode.NO_SUCH_BUCKET).isEqualTo(expected.exists);
      return expected;
    }

    private void checkStat(String key) {
      Reply reply = node.read(Requests.stat(key));
      String etag =
          reply.getError() == ErrorCode.OK
              ? Requests.body(reply, ObjectRecord.parser()).getEtag()
              : null;
      assertThat(etag).isEqualTo(modelFor(reply).objects.get(key));
    }

    private void checkList(ListObjects.Builder list) {
      Model expected = modelFor(node.read(Requests.list(list)));
      Deque<String> entries =
          new ArrayDeque<>(
              expected
                  .list(
                      list.getPrefix().toStringUtf8(),
                      list.getDelimiter().toStringUtf8(),
                      list.getStartAfter().toStringUtf8())
                  .values());
      for (boolean more = expected.exists; more; more = !entries.isEmpty()) {
        ObjectPage page = node.list(list);
        List<String> next =
            Stream.generate(entries::removeFirst)
                .limit(Math.min(list.getMaxKeys(), entries.size()))
                .toList();
        assertThat(describe(page)).containsExactlyInAnyOrderElementsOf(next);
        assertThat(page.getContinuationToken().isEmpty()).isEqualTo(entries.isEmpty());
        list.setContinuationToken(page.getContinuationToken());
      }
    }

    private static List<String> describe(ObjectPage page) {
      List<String> entries = new ArrayList<>(Requests.names(page));
      for (int i = 0; i < page.getObjectsCount(); i++) {
        entries.set(i, entries.get(i) + "=" + page.getObjects(i).getEtag());
      }
      return entries;
    }

    /** Replays the change stream, checking each old record against the mirror's own. */
    private Map<String, String> mirror() {
      Map<String, ObjectRecord> records = new HashMap<>();
      node.log.stream()
          .flatMap(logged -> LoggedChanges.of(logged.bytes()).stream())
          .filter(change -> change.getKind() == Change.Kind.OBJECT)
          .forEach(
              change -> {
                String key = change.getKey().toStringUtf8();
                assertThat(records.remove(key))
                    .isEqualTo(change.hasBefore() ? change.getBefore() : null);
                if (change.hasAfter()) {
                  records.put(key, change.getAfter().toBuilder().clearBody().build());
                }
              });
      return records.entrySet().stream()
          .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().getEtag()));
    }
  }
}
