package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.check.HandGate;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.namespace.FormerBuckets;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.PayloadExtension;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.protocol.BucketPatterns;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** Filtered readers and starts from a time, with the threads' steps taken in any order. */
class FilteredChangesTest {
  private static final List<String> BUCKETS = List.of("abc", "abc-1", "abcd", "zzz");
  private static final List<String> PREFIXES = List.of("", "a", "a/", "a/b", "a/c", "b", "ba");

  private record Logged(long index, String bucket, String key) {}

  private final HandGate replica = new HandGate();
  private final ListLog log = new ListLog();
  private final Queue<Runnable> core = new ArrayDeque<>();
  private final Queue<Runnable> decoders = new ArrayDeque<>();
  private final ChangeFeed feed =
      new ChangeFeed(
          "c",
          core::add,
          decoders::add,
          replica,
          log,
          replica.gate,
          Directory::getDefaultInstance,
          new FormerBuckets(() -> null),
          1,
          1 << 16);
  private final List<Logged> logged = new ArrayList<>();
  private int decoderTasks;

  /** A reader that asks again as soon as it has an answer. */
  private final class Reader {
    final Request.Builder request;
    final List<Logged> seen = new ArrayList<>();
    int replies;

    Reader(Request.Builder request) {
      this.request = request;
      request.getReadChangesBuilder().setWaitMs(1000);
      ask();
    }

    private void ask() {
      long askedAt = replica.nanos();
      feed.read(request.build(), reply -> onReply(reply, replica.nanos() - askedAt), core::add);
    }

    private void onReply(Reply reply, long waitedNanos) {
      ChangePage page = pageOf(reply);
      replies++;
      if (page.getEntriesCount() == 0 && page.getLastIndex() == reply.getIndex()) {
        assertThat(Duration.ofNanos(waitedNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
      }
      assertThat(page.getTimeEntriesList()).isEmpty();
      assertThat(page.getCursor().getHash())
          .isEqualTo(log.positionAt(page.getLastIndex()).getHash());
      for (ChangeEntry entry : page.getEntriesList()) {
        for (Change change : entry.getChangesList()) {
          seen.add(
              new Logged(entry.getIndex(), change.getBucket(), change.getKey().toStringUtf8()));
        }
      }
      request
          .getReadChangesBuilder()
          .clearSinceMs()
          .setAfterIndex(page.getLastIndex())
          .setAfterHash(page.getCursor().getHash());
      core.add(this::ask);
    }

    boolean wants(Logged change) {
      ReadChanges asked = request.getReadChanges();
      return BucketPatterns.allow(request.getCallerBucketsList(), change.bucket)
          && (!asked.hasBucket() || asked.getBucket().equals(change.bucket))
          && change.key.startsWith(asked.getPrefix().toStringUtf8());
    }
  }

  @BeforeEach
  void serve() {
    log.add(Entry.Kind.BARRIER, ByteString.EMPTY);
    replica.check(1);
  }

  @RepeatedTest(100)
  void eachReaderGetsExactlyItsChangesAndIsNotWokenForOthers(RepetitionInfo run) {
    Random random = new Random(run.getCurrentRepetition());
    List<Reader> readers = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      switch (random.nextInt(24)) {
        case 0 -> readers.add(new Reader(filtered(pick(BUCKETS, random), pick(PREFIXES, random))));
        case 1 ->
            readers.add(
                new Reader(
                    Request.newBuilder()
                        .addCallerBuckets(pick(BUCKETS, random))
                        .addCallerBuckets(pick(BUCKETS, random) + "*")));
        case 2, 3 ->
            write(0, pick(BUCKETS, random), pick(PREFIXES, random), pick(PREFIXES, random));
        case 4 -> log.cold = random.nextInt(5) == 0;
        case 5 -> pass(random.nextInt(100));
        default -> step(pick(List.of(core, core, decoders), random));
      }
    }
    settle();
    readers.forEach(
        reader ->
            assertThat(reader.seen).isEqualTo(logged.stream().filter(reader::wants).toList()));

    pass(1000);
    settle();
    assertThat(readers)
        .allMatch(
            reader -> reader.request.getReadChanges().getAfterIndex() == log.last().getIndex());
  }

  @Test
  void anEntryCostsOneTaskHoweverManyQuietReadersThereAre() {
    List<Reader> readers =
        IntStream.range(0, 500).mapToObj(i -> new Reader(filtered("abc", i + "/"))).toList();
    settle();
    decoderTasks = 0;
    for (int i = 0; i < 100; i++) {
      write(0, "abc", "busy" + i);
      settle();
    }
    assertThat(decoderTasks).isEqualTo(100);

    write(0, "abc", "77/file");
    settle();
    assertThat(readers).filteredOn(reader -> reader.replies > 0).containsExactly(readers.get(77));
  }

  @Test
  void aReaderWhoseWaitEndsDoesNotQueueBehindOthersPages() {
    Reader quiet = new Reader(filtered("zzz", ""));
    settle();
    write(0, "abc", "a");
    settle();
    write(0, "abc", "b");
    // The round for that entry ends only after the reader's wait.
    write(0, "abc", "c");
    pass(1000);
    for (int i = 0; i < 3; i++) {
      Request all = Request.newBuilder().setReadChanges(ReadChanges.getDefaultInstance()).build();
      feed.read(all, _ -> {}, core::add);
      step(core);
    }

    step(decoders);
    step(core);

    assertThat(quiet.replies).isOne();
    assertThat(quiet.request.getReadChanges().getAfterIndex()).isEqualTo(log.last().getIndex() - 1);
  }

  @Test
  void oneCredentialTakesNeitherEveryPlaceNorEveryTurn() {
    List<String> served = new ArrayList<>();
    for (int i = 0; i <= ChangeFeed.MAX_WAITING; i++) {
      String name = i < ChangeFeed.MAX_WAITING ? "tenant" : "billing";
      Request request = filtered("abc", "").setCallerKeyId(name).build();
      feed.read(
          request, reply -> served.add(reply.getError() == ErrorCode.OK ? name : ""), core::add);
    }
    served.clear();
    settle();

    assertThat(served).hasSize(ChangeFeed.MAX_WAITING / 2 + 1);
    assertThat(served.subList(0, 3)).contains("billing");
  }

  @RepeatedTest(20)
  void aTimeFindsItsFirstEntryOrSaysThatItMayBeGone(RepetitionInfo run) {
    Random random = new Random(run.getCurrentRepetition());
    NavigableMap<Long, Long> times = new TreeMap<>();
    for (long time = 5; time < 30; time += random.nextInt(3)) {
      write(time, "abc", "k");
      times.put(log.last().getIndex(), time);
      while (random.nextInt(3) == 0) {
        log.add(Entry.Kind.BARRIER, ByteString.EMPTY);
      }
    }
    log.compact(random.nextLong(times.lastKey()), 0);
    log.coldAfter = random.nextBoolean() ? 0 : random.nextInt(10);

    for (long time = 0; time < 35; time++) {
      long since = time;
      long start =
          times.keySet().stream()
              .filter(index -> times.getOrDefault(index, 0L) < since)
              .reduce(0L, Math::max);
      Request.Builder request = Request.newBuilder();
      request.getReadChangesBuilder().setSinceMs(since).setCursorOnly(true);
      List<Reply> replies = new ArrayList<>();
      feed.read(request.build(), replies::add, core::add);
      settle();
      if (log.coldBaseIndex() > 0 && start <= log.coldBaseIndex()) {
        assertThat(replies.getFirst().getError()).isEqualTo(ErrorCode.CURSOR_COMPACTED);
      } else {
        assertThat(pageOf(replies.getFirst()).getCursor())
            .returns(start, LogCursor::getIndex)
            .returns(log.positionAt(start).getHash(), LogCursor::getHash);
      }
    }
  }

  @Test
  void aReaderFromATimeGoesOnAsAnyOther() {
    LongStream.of(10, 20, 30).forEach(time -> write(time, "abc", "k" + time));
    Request.Builder request = filtered("abc", "k");
    request.getReadChangesBuilder().setSinceMs(20);
    Reader reader = new Reader(request);
    settle();
    assertThat(reader.seen).extracting(Logged::key).containsExactly("k20", "k30");
  }

  private static Request.Builder filtered(String bucket, String prefix) {
    return Request.newBuilder()
        .setReadChanges(
            ReadChanges.newBuilder().setBucket(bucket).setPrefix(ByteString.copyFromUtf8(prefix)));
  }

  /** Applies one entry. An empty key stands for the bucket's creation. */
  private void write(long timeMs, String bucket, String... keys) {
    List<Effect> effects = new ArrayList<>();
    for (String key : keys) {
      logged.add(new Logged(log.last().getIndex() + 1, bucket, key));
      effects.add(
          key.isEmpty()
              ? new Effect(
                  new RowKey(Keys.bucket(ByteString.copyFromUtf8(bucket))),
                  null,
                  Records.encodeBucket(1))
              : new Effect(
                  new RowKey(Keys.object(bucket, ByteString.copyFromUtf8(key))),
                  null,
                  Records.encode(ObjectRecord.getDefaultInstance(), 1, 1)));
    }
    Totals totals = new Totals(0, timeMs, 0, 0, 0);
    log.add(
        Entry.Kind.DATA, new Payload(totals, effects, List.of(), PayloadExtension.EMPTY).encode());
    pass(0);
  }

  private void pass(long millis) {
    replica.pass(Duration.ofMillis(millis));
    replica.check(log.last().getIndex());
    feed.poll();
  }

  private void step(Queue<Runnable> thread) {
    core.addAll(log.fetches);
    log.fetches.clear();
    Runnable task = thread.poll();
    if (task != null) {
      task.run();
      feed.poll();
    }
  }

  private void settle() {
    while (!core.isEmpty() || !decoders.isEmpty() || !log.fetches.isEmpty()) {
      step(core);
      decoderTasks += decoders.isEmpty() ? 0 : 1;
      step(decoders);
    }
  }

  private static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static ChangePage pageOf(Reply reply) {
    assertThat(reply.getError()).as(reply.getMessage()).isEqualTo(ErrorCode.OK);
    return assertDoesNotThrow(() -> ChangePage.parseFrom(reply.getBody()));
  }
}
