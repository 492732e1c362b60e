package quarry.meta.namespace;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.BUCKET;
import static quarry.meta.namespace.Requests.utf8;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.SessionEvent;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Validation;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.BucketTotals;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ListVersions;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.OldVersionSum;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.ScanPage;
import quarry.meta.protocol.wire.StatBucket;
import quarry.meta.protocol.wire.VersionPage;
import quarry.meta.protocol.wire.Versioning;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/**
 * Random writes and reads of versions against {@link VersionModel}, with the steps of the pipeline
 * in random order, tiny caches, crashes and retries.
 */
class VersionsModelTest {
  @Property(tries = 200)
  void agreesWithAListOfVersionsForEachKey(@ForAll long seed) {
    new Scenario(new Random(seed)).run();
  }

  private record Sent(Request request, CompletableFuture<Reply> reply) {}

  private static final class Scenario {
    private final Random random;
    private final RandomRequests names;
    private final List<String> keys;
    private final TestNode node;
    private final long session;
    private final TreeMap<Long, Sent> unanswered = new TreeMap<>();
    private final Map<Long, VersionModel.Answer> answers = new HashMap<>();
    private final VersionModel model = new VersionModel();
    private final TreeMap<Long, VersionModel> modelByIndex =
        new TreeMap<>(Map.of(0L, new VersionModel()));

    /** The blobs that have had a version, and that the stream has not announced. */
    private final Set<String> unfreed = new HashSet<>();

    /** Every record as the stream has left it, by its key and, unless it is current, its id. */
    private final Map<String, ObjectRecord> mirror = new HashMap<>();

    private long sequence;

    Scenario(Random random) {
      this.random = random;
      names = new RandomRequests(random);
      keys = Stream.generate(names::key).limit(1 + random.nextInt(8)).toList();
      node = new TestNode(WriteLimits.DEFAULT, 1L << random.nextInt(21)).callingAsStore();
      Write.Builder create = Requests.createBucket();
      create.getCreateBucketBuilder().getInitialBuilder().setCountBlobs(true);
      node.write(create);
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
      assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
      assertThat(mirror).hasSize(model.list("", "", "").size());
      assertThat(node.write(Requests.deleteBucket()).getError())
          .isEqualTo(model.keys.isEmpty() ? ErrorCode.OK : ErrorCode.BUCKET_NOT_EMPTY);
    }

    private void step() {
      switch (random.nextInt(14)) {
        case 0, 1 -> send();
        case 2, 3, 4 -> runAny(node.reads);
        case 5, 6, 7 -> runAny(node.completions);
        case 8 -> node.commitOne();
        case 9 -> node.apply(1 + random.nextInt(3));
        case 10 -> checkStat(key());
        case 11 -> checkList(names.list());
        case 12 -> checkTotals();
        default -> flushOrCrash();
      }
    }

    private void send() {
      sequence++;
      Request request =
          Requests.request(
              write(), session, sequence, unanswered.isEmpty() ? sequence : unanswered.firstKey());
      if (Validation.check(request) == null) {
        unanswered.put(sequence, new Sent(request, node.submit(request)));
      }
    }

    private Write.Builder write() {
      Write.Builder write = Requests.write();
      BatchOp op = op(0);
      switch (random.nextInt(24)) {
        case 0, 1 -> write.getUpdateBucketBuilder().setVersioning(Versioning.VERSIONING_ENABLED);
        case 2 -> write.getUpdateBucketBuilder().setVersioning(Versioning.VERSIONING_SUSPENDED);
        case 3 ->
            write
                .getUpdateBucketBuilder()
                .setQuotaObjects(random.nextBoolean() ? Limits.NO_QUOTA : random.nextInt(20));
        case 4, 5, 6 -> write.getBatchBuilder().addOps(op).addOps(op(1));
        case 7, 8 -> {
          ByteString key = key();
          Stream.generate(() -> id(key))
              .limit(3)
              .distinct()
              .forEach(
                  id ->
                      write
                          .getBatchBuilder()
                          .addOpsBuilder()
                          .getDeleteBuilder()
                          .setKey(key)
                          .setVersionId(id));
        }
        default -> {
          return switch (op.getOpCase()) {
            case PUT -> write.setPut(op.getPut());
            case DELETE -> write.setDelete(op.getDelete());
            case RENAME -> write.setRename(op.getRename());
            case COPY -> write.setCopy(op.getCopy());
            default -> write.setPatch(op.getPatch());
          };
        }
      }
      if (write.hasBatch() && random.nextBoolean()) {
        // A bulk write locks no key, so other writes change the rows that it has read.
        IntStream.range(0, PendingWrite.MIN_BULK_KEYS)
            .forEach(
                i ->
                    write
                        .getBatchBuilder()
                        .addOpsBuilder()
                        .getDeleteBuilder()
                        .setKey(utf8("absent" + i))
                        .setVersionId(1));
      }
      return write;
    }

    private BatchOp op(int position) {
      BatchOp.Builder op = BatchOp.newBuilder();
      ByteString key = key();
      String name = sequence + "-" + position;
      switch (random.nextInt(14)) {
        case 0, 1 -> op.getDeleteBuilder().setKey(key).setIfExists(random.nextInt(4) == 0);
        case 2, 3, 4 ->
            op.getDeleteBuilder()
                .setKey(key)
                .setVersionId(id(key))
                .setIfExists(random.nextInt(4) == 0);
        case 5 ->
            op.getRenameBuilder().setKey(key).setTo(key()).setKeepModified(random.nextBoolean());
        case 6 -> op.getCopyBuilder().setKey(key).setTo(key());
        case 7 -> op.getCopyBuilder().setKey(key).setTo(key()).setVersionId(id(key));
        case 8 -> op.getPatchBuilder().setKey(key).setAttributes(utf8(name));
        case 9 -> op.getPatchBuilder().setKey(key).setAttributes(utf8(name)).setVersionId(id(key));
        default -> {
          Put.Builder put =
              Requests.putOf(key.toStringUtf8(), name).setIfAbsent(random.nextInt(6) == 0);
          if (random.nextBoolean()) {
            // Replicas apply only the head of an old record, so some must be longer than that.
            String padding = " ".repeat(random.nextInt(2 * Payload.OLD_HEAD_BYTES));
            put.getRecordBuilder().setLocation(utf8("at " + name + padding));
          } else {
            put.getRecordBuilder().setBody(utf8(name));
          }
          op.setPut(put);
        }
      }
      return op.build();
    }

    private ByteString key() {
      return utf8(keys.get(random.nextInt(keys.size())));
    }

    /** Mostly one of the key's newest. */
    private long id(ByteString key) {
      List<VersionModel.Version> versions = model.keys.getOrDefault(key.toStringUtf8(), List.of());
      return versions.isEmpty() || random.nextInt(5) == 0
          ? random.nextLong(2) * random.nextLong(99)
          : versions.get(random.nextInt(1 + random.nextInt(versions.size()))).id();
    }

    private void runAny(List<Runnable> tasks) {
      if (!tasks.isEmpty()) {
        tasks.remove(random.nextInt(tasks.size())).run();
        node.pipeline.poll();
      }
    }

    private void flushOrCrash() {
      switch (random.nextInt(8)) {
        case 0 -> {
          node.crashAndLead(random.nextInt(3));
          unanswered.replaceAll((_, sent) -> new Sent(sent.request, node.submit(sent.request)));
        }
        case 1, 2, 3 -> node.settle();
        default -> node.namespace.requestFlush();
      }
    }

    private void checkAnswers() {
      for (LoggedPayload logged : node.log) {
        if (logged.index() > modelByIndex.lastKey()) {
          Payload.decode(logged.bytes()).events().forEach(this::follow);
          modelByIndex.put(logged.index(), model.copy());
          LoggedChanges.of(logged.bytes()).forEach(this::follow);
          assertThat(unfreed)
              .isEqualTo(
                  model
                      .objects()
                      .map(VersionModel.Version::blob)
                      .filter(blob -> !blob.isEmpty())
                      .collect(Collectors.toSet()));
        }
      }
      for (Sent sent : List.copyOf(unanswered.values())) {
        if (sent.reply.isDone()) {
          long number = sent.request.getWriteId().getSequence();
          assertThat(answerIn(sent.reply.join()))
              .as("%s", sent.request)
              .isEqualTo(answers.get(number));
          unanswered.remove(number);
        }
      }
    }

    private static VersionModel.Answer answerIn(Reply reply) {
      if (reply.getError() != ErrorCode.OK) {
        return VersionModel.Answer.of(reply.getError());
      }
      WriteResult result = Requests.body(reply, WriteResult.parser());
      return new VersionModel.Answer(
          ErrorCode.OK,
          result.hasVersionId() ? result.getVersionId() : null,
          result.getDeleteMarker());
    }

    private void follow(SessionEvent event) {
      if (event instanceof SessionEvent.Answered answered) {
        Write write = requireNonNull(unanswered.get(answered.sequence())).request.getWrite();
        // A refusal logs no version, and the model must judge the write with an unused one.
        long version =
            answered.outcome().error() == ErrorCode.OK
                ? answered.outcome().number() & VersionIds.MAX_RESERVED
                : Long.MAX_VALUE;
        assertThat(answers.put(answered.sequence(), model.write(write, version)))
            .as("decided once")
            .isNull();
        model
            .objects()
            .map(VersionModel.Version::blob)
            .filter(blob -> !blob.isEmpty())
            .forEach(unfreed::add);
      }
    }

    private void follow(Change change) {
      change
          .getFreesList()
          .forEach(
              blob -> assertThat(unfreed.remove(blob.toStringUtf8())).as("freed once").isTrue());
      if (change.hasBefore() || change.hasAfter()) {
        long id = (change.hasBefore() ? change.getBefore() : change.getAfter()).getVersionId();
        String name =
            change.getKey().toStringUtf8()
                + (change.getKind() == Change.Kind.OBJECT ? "" : " " + id);
        assertThat(mirror.remove(name)).isEqualTo(change.hasBefore() ? change.getBefore() : null);
        if (change.hasAfter()) {
          mirror.put(name, change.getAfter().toBuilder().clearBody().build());
        }
      }
    }

    private VersionModel applied() {
      return modelByIndex.floorEntry(node.namespace.appliedIndex()).getValue();
    }

    private void checkStat(ByteString key) {
      assertThat(versionIn(node.read(Requests.stat(key.toStringUtf8()))))
          .isEqualTo(applied().find(key, null));
      long id = id(key);
      assertThat(versionIn(node.read(Requests.statVersion(key.toStringUtf8(), id))))
          .isEqualTo(applied().find(key, id));
    }

    private static VersionModel.@Nullable Version versionIn(Reply reply) {
      if (reply.getError() == ErrorCode.NO_SUCH_KEY && reply.getCause() != Cause.DELETE_MARKER) {
        return null;
      }
      ObjectRecord record =
          Requests.body(reply.toBuilder().clearError().build(), ObjectRecord.parser());
      assertThat(record.getDeleteMarker()).isEqualTo(reply.getCause() == Cause.DELETE_MARKER);
      assertThat(record.getBody().toStringUtf8())
          .isEqualTo(record.getLocation().isEmpty() ? record.getEtag() : "");
      return new VersionModel.Version(
          record.getVersionId(),
          record.getEtag(),
          record.getLocation().toStringUtf8(),
          record.getAttributes().toStringUtf8());
    }

    private void checkList(ListObjects.Builder plain) {
      ListVersions.Builder list =
          ListVersions.newBuilder()
              .setBucket(BUCKET)
              .setPrefix(plain.getPrefix())
              .setDelimiter(plain.getDelimiter())
              .setStartAfter(plain.getStartAfter())
              .setMaxKeys(1 + random.nextInt(4))
              .setFullRecords(random.nextBoolean());
      List<String> left =
          applied()
              .list(
                  list.getPrefix().toStringUtf8(),
                  list.getDelimiter().toStringUtf8(),
                  list.getStartAfter().toStringUtf8());
      do {
        VersionPage page = node.listVersions(list);
        List<String> next = left.subList(0, Math.min(list.getMaxKeys(), left.size()));
        left = left.subList(next.size(), left.size());
        assertThat(
                page.getVersionsList().stream()
                    .map(
                        each ->
                            VersionModel.describe(
                                each.getKey().toStringUtf8(),
                                each.getVersionId(),
                                each.getDeleteMarker() ? "" : each.getEtag(),
                                each.getLatest())))
            .containsExactlyElementsOf(
                next.stream().filter(each -> !each.startsWith("[")).toList());
        assertThat(page.getPrefixesList().stream().map(each -> "[" + each.toStringUtf8() + "]"))
            .containsExactlyElementsOf(next.stream().filter(each -> each.startsWith("[")).toList());
        assertThat(page.getContinuationToken().isEmpty()).isEqualTo(left.isEmpty());
        list.setContinuationToken(page.getContinuationToken());
        if (!left.isEmpty() && !next.getLast().startsWith("[") && random.nextBoolean()) {
          ObjectRecord last = page.getVersionsList().getLast();
          list.clearContinuationToken()
              .setStartAfter(last.getKey())
              .setAfterVersionId(VersionIds.rank(last));
        }
      } while (!left.isEmpty());
    }

    /** Both the bucket's totals and a scan in the smallest pages count every version. */
    private void checkTotals() {
      List<Long> expected =
          List.of(
              applied().objects().count(),
              applied().objects().mapToLong(version -> version.etag().length()).sum());
      Request stat =
          Request.newBuilder()
              .setStatBucket(StatBucket.newBuilder().setBucket(BUCKET).setDetails(true))
              .build();
      BucketTotals totals = Requests.body(node.read(stat), BucketRecord.parser()).getTotals();
      assertThat(
              List.of(
                  totals.getObjects(),
                  new BigInteger(1, totals.getBytes().toByteArray()).longValue()))
          .isEqualTo(expected);

      long objects = 0;
      long bytes = 0;
      Scan.Builder scan = Scan.newBuilder().setUsageOnly(true).setMaxBytes(1 + random.nextInt(300));
      do {
        ScanPage page =
            Requests.body(node.read(Request.newBuilder().setScan(scan).build()), ScanPage.parser());
        objects +=
            page.getUsage().getSizesCount()
                + page.getOldVersionsList().stream().mapToLong(OldVersionSum::getVersions).sum();
        bytes +=
            page.getUsage().getSizesList().stream().mapToLong(size -> size).sum()
                + page.getOldVersionsList().stream().mapToLong(OldVersionSum::getBytes).sum();
        scan.setFrom(page.getNext());
      } while (!scan.getFrom().isEmpty());
      assertThat(List.of(objects, bytes)).isEqualTo(expected);
    }
  }
}
