package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.PageForms;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.BatchAnswers.Outcome;
import quarry.meta.namespace.store.BatchReader;
import quarry.meta.namespace.store.PlainBatchReader;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.ObjectPages;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.PageForm;

/** Compares the batch reader with the plain one over a model of the rows. */
class BatchReadsTest {
  private static final int ROOMY = 64 << 20;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("store.seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerIsTheModelsAndOnlyASmallPoolOrManyDeletesDeferAny(int seed) {
    assertThat(checkedAnswers(seed, seed % 4 != 0 ? ROOMY : 700 << 10)).isGreaterThan(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 8, 12})
  void aTinyPoolDefersMoreAndIsAsRight(int seed) {
    assertThat(checkedAnswers(seed, 200 << 10)).isGreaterThan(500);
  }

  private int checkedAnswers(int seed, int poolBytes) {
    RandomGenerator random = new SplittableRandom(seed);
    boolean isRoomy = poolBytes == ROOMY;
    StoreLimits limits =
        new StoreLimits(
            1 << random.nextInt(12, 17),
            random.nextLong(1, 12) * PageFormat.SIZE,
            random.nextInt(3) == 0 ? random.nextInt(2, 40) : Integer.MAX_VALUE,
            isRoomy ? Integer.MAX_VALUE : 4,
            0);
    PagePool pool = new PagePool(poolBytes);
    TestLoop loop = new TestLoop(pool, random);
    ObjectChanges objects = new ObjectChanges(random);
    int answered = 0;
    try (RunStore store = open(pool, limits, random)) {
      for (int step = 0; step < 150; step++) {
        StoreView expected = new ModelView(objects.changes.rows);
        try (StoreView view = store.view()) {
          List<Row> rows = objects.batch();
          store.write(rows);
          IntStream.range(0, random.nextInt(40)).forEach(_ -> store.maintain());
          ReadBatch batch = Batches.draw(objects, random);
          List<String> right = Batches.answer(new PlainBatchReader(), expected, batch);
          BatchReader reader = isRoomy || step % 2 == 0 ? loop.batches() : loop.waiting();
          List<String> ours = Batches.answer(reader, view, batch);
          for (int i = 0; i < right.size(); i++) {
            if (isRoomy || !ours.get(i).equals(Batches.DEFERRED)) {
              assertThat(ours.get(i)).isEqualTo(right.get(i));
              answered++;
            }
          }
          if (step % 10 == 0) {
            assertThat(Batches.answer(new PlainBatchReader(), view, batch)).isEqualTo(right);
            assertThat(Changes.text(view)).isEqualTo(Changes.text(expected));
          }
        }
      }
    }
    return answered;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aRepeatedListShowsEveryWriteOfItsViewAndNoLaterOne(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    PagePool pool = new PagePool(32 << 20);
    BatchReader reader = new TestLoop(pool, random).batches();
    ObjectChanges objects = new ObjectChanges(random);
    StoreLimits limits = new StoreLimits(300_000, 1 << 20, 100, Integer.MAX_VALUE, 0);
    try (RunStore store = open(pool, limits, random)) {
      IntStream.range(0, 60).forEach(_ -> store.write(objects.batch()));
      ReadBatch batch = new ReadBatch(0);
      for (int step = 0; step < 400; step++) {
        batch = step % 50 == 0 ? Batches.draw(objects, random) : batch;
        try (StoreView before = store.view()) {
          List<String> rightBefore = Batches.answer(new PlainBatchReader(), before, batch);
          store.write(step % 10 == 0 ? objects.batch() : List.of(objects.changeOfAKnownKey()));
          try (StoreView after = store.view()) {
            assertThat(Batches.answer(reader, after, batch))
                .isEqualTo(Batches.answer(new PlainBatchReader(), after, batch));
          }
          assertThat(Batches.answer(reader, before, batch)).isEqualTo(rightBefore);
        }
      }
    }
  }

  @Test
  void readersThatRaceWithWritesMergesAndEvictionsGetNoWrongAnswer() {
    RandomGenerator random = new SplittableRandom(2);
    PagePool pool = new PagePool(120 << 10);
    ObjectChanges objects = new ObjectChanges(random);
    List<CompletableFuture<Integer>> checks = new ArrayList<>();
    try (RunStore store = open(pool, StoreLimits.DEFAULT.withBufferBytes(100_000), random);
        ExecutorService readers = Executors.newFixedThreadPool(4)) {
      for (int step = 0; step < 200; step++) {
        store.write(objects.batch());
        StoreView view = store.view();
        ReadBatch batch = Batches.draw(objects, random);
        List<String> right =
            Batches.answer(new PlainBatchReader(), new ModelView(objects.changes.rows), batch);
        checks.add(CompletableFuture.supplyAsync(() -> race(view, batch, right, pool), readers));
        var _ = checks.get(Math.max(0, step - 4)).join();
      }
      assertThat(checks.stream().mapToInt(CompletableFuture::join).sum()).isGreaterThan(10_000);
    }
  }

  /** Between batches it fetches pages, and so evicts others. Returns how many reads it checked. */
  private static int race(StoreView view, ReadBatch batch, List<String> right, PagePool pool) {
    TestLoop loop = new TestLoop(pool, new SplittableRandom(0));
    int answered = 0;
    try (view) {
      for (int turn = 0; turn < 10; turn++) {
        List<String> ours =
            Batches.answer(turn % 2 == 0 ? loop.batches() : loop.waiting(), view, batch);
        for (int i = 0; i < right.size(); i++) {
          if (ours.get(i).equals(Batches.DEFERRED)) {
            int at = batch.keyAt(i);
            byte[] key = Arrays.copyOfRange(batch.bytes(), at, at + batch.keyLength(i));
            var _ = loop.<byte @Nullable []>read(view, rows -> rows.get(key));
          } else {
            assertThat(ours.get(i)).isEqualTo(right.get(i));
            answered++;
          }
        }
      }
    }
    return answered;
  }

  /** Among so many folders, some meet another row's entry in the hash index. */
  @Test
  void aFalseMatchInTheHashIndexChangesNoAnswer() {
    RandomGenerator random = new SplittableRandom(1);
    PagePool pool = new PagePool(64 << 20);
    byte[] record = Records.encode(ObjectRecord.getDefaultInstance(), 1, 1);
    BatchReader reader = new TestLoop(pool, random).batches();
    for (int round = 0; round < 40; round++) {
      // Every row lies in every folder, so a false match is always one of the folder's own rows.
      String folder = "b" + round + "/".repeat(1000);
      byte[] terms = folder.getBytes(UTF_8);
      try (RunStore store = open(pool, StoreLimits.DEFAULT.withBufferBytes(4 << 20), random)) {
        store.write(
            IntStream.range(1000, 2200)
                .mapToObj(i -> ByteString.copyFromUtf8(folder.substring(1) + i))
                .map(name -> new Row(Keys.object("b", name), record, Prior.ABSENT))
                .toList());
        store.flush();
        ReadBatch batch = new ReadBatch(1000);
        IntStream.range(0, 1000)
            .forEach(i -> batch.addList(terms, 0, 1, 1, terms.length - 1 - i, 1));
        BatchAnswers answers = new BatchAnswers(1000, Integer.MAX_VALUE);
        try (StoreView view = store.view()) {
          for (int read = 0, end = 0; read < batch.size(); read++) {
            end = read < end ? end : reader.answer(view, batch, read, batch.size(), answers);
            int nameEnd = answers.end(read) + answers.lastNameLength(read);
            assertThat(new String(answers.bytes(), nameEnd - 4, 4, UTF_8)).isEqualTo("1000");
          }
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aPageIsTheSameInEveryFormAndItsDamageOnlyFailsToParse(int seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    PagePool pool = new PagePool(64 << 20);
    ObjectChanges objects = new ObjectChanges(random);
    BatchReader reader = new TestLoop(pool, random).batches();
    BatchAnswers answers = new BatchAnswers(Batches.SIZE, Integer.MAX_VALUE);
    int refused = 0;
    try (RunStore store = open(pool, StoreLimits.DEFAULT.withBufferBytes(50_000), random)) {
      for (int step = 0; step < 40; step++) {
        store.write(objects.batch());
        ReadBatch batch = Batches.draw(objects, random);
        try (StoreView view = store.view()) {
          for (int i = reader.answer(view, batch, 0, batch.size(), answers) - 1; i >= 0; i--) {
            if (batch.kind(i) == ReadBatch.Kind.LIST && answers.outcome(i) == Outcome.FOUND) {
              ObjectPage plain = ObjectPage.parseFrom(body(PageForm.PLAIN_PAGE, answers, i));
              ByteString grouped = body(PageForm.GROUPED_PAGE, answers, i);
              assertThat(ObjectPages.parse(grouped)).isEqualTo(plain);
              assertThat(ObjectPages.parse(body(PageForm.PACKED_PAGE, answers, i)))
                  .isEqualTo(plain);
              refused += refusals(grouped, random);
            }
          }
        }
      }
    }
    assertThat(refused).isGreaterThan(100);
  }

  private static int refusals(ByteString page, RandomGenerator random) {
    int refused = 0;
    for (int i = 0; i < 20; i++) {
      byte[] bytes = page.toByteArray();
      bytes[random.nextInt(Math.min(bytes.length, 1 << random.nextInt(4, 16)))] =
          (byte) random.nextInt();
      try {
        ObjectPages.parse(ByteString.copyFrom(bytes));
      } catch (InvalidProtocolBufferException e) {
        refused++;
      }
    }
    return refused;
  }

  private static ByteString body(PageForm form, BatchAnswers answers, int list) {
    ByteWriter out = new ByteWriter(0);
    new PageForms()
        .write(form.getNumber(), answers.bytes(), answers.start(list), answers.end(list), out);
    return out.finish();
  }

  private static RunStore open(PagePool pool, StoreLimits limits, RandomGenerator random) {
    MemoryFolder folder = new MemoryFolder();
    RunStore.create(folder);
    RunStore store = RunStore.open(folder, pool, limits, random::nextLong);
    store.followFormatLevel(() -> FormatLevel.NEWEST);
    return store;
  }
}
