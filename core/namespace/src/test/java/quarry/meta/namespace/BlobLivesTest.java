package quarry.meta.namespace;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.BUCKET;
import static quarry.meta.namespace.Requests.utf8;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.NumberedKeys;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.RowScope;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.state.AnswerClock;
import quarry.meta.namespace.store.Row;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;

/**
 * A seeded model of blobs' lives. No live blob is announced, no record or part names an announced
 * one, and each dead one is announced exactly once. Any write may be sent again at any later time,
 * with no id, across changes of leader, expiries of the leader's memory and restores. The model
 * goes by the logged records and parts, and never reads a count.
 */
class BlobLivesTest {
  private static final String PLAIN = "plain";
  private static final int TURNS = 4000;

  private final TestNode node = TestNode.with();
  private final Map<Cause, Integer> refusals = new EnumMap<>(Cause.class);
  private final List<Request> sent = new ArrayList<>();
  private final Set<ByteString> announced = new HashSet<>();

  /** Every blob that this history has held. */
  private final Set<ByteString> born = new HashSet<>();

  /** The data rows, after so many entries of the log. */
  private TreeMap<RowKey, byte[]> rows = new TreeMap<>();

  private int entries;
  private TreeMap<RowKey, byte[]> backup = new TreeMap<>();
  private Random random = new Random(0);
  private int blobs;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void eachBlobIsAnnouncedOnceAndOnlyWhenItIsDead(int seed) {
    random = new Random(seed);
    node.write(Requests.write().setUpdateBucket(UpdateBucket.newBuilder().setCountBlobs(true)));
    node.write(Requests.createBucket().setBucket(PLAIN));
    takeBackup();
    for (int turn = 0; turn < TURNS; turn++) {
      act();
      advance();
      if (turn % 1000 == 300) {
        takeBackup();
      } else if (turn % 2000 == 900) {
        restore();
      } else if (turn % 500 == 450) {
        passMinutes(random.nextInt(40));
      }
    }
    removeEverything();

    assertThat(held()).isEmpty();
    assertThat(announced).containsAll(born).hasSizeGreaterThan(100);
    assertThat(refusals)
        .containsKeys(Cause.UNHELD_LOCATION, Cause.EXPIRED_BIRTH_TOKEN, Cause.NEEDS_OBJECT_MODEL);
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
  }

  private void act() {
    Write.Builder write = Requests.write().setObjectModel(true);
    switch (random.nextInt(17)) {
      case 0, 1 -> sendAsNew(put(key(), newBlob()));
      case 2 -> send(put(key(), anyHeldBlob()).setObjectModel(true)); // A copy by stat and put.
      case 3, 4 -> send(Requests.delete(key()).setObjectModel(true));
      case 5 -> {
        write.getCopyBuilder().setKey(utf8(key())).setTo(utf8(key()));
        send(write);
      }
      case 6 -> {
        write.getRenameBuilder().setKey(utf8("k0")).setTo(utf8("k1"));
        send(write);
      }
      case 7 -> moveKnowingNoBlobs();
      case 16 -> copyToThePlainBucket();
      case 8, 9, 10, 11 -> goOnWithAnUpload();
      default -> {
        if (!sent.isEmpty()) {
          int recent = random.nextBoolean() ? Math.min(20, sent.size()) : sent.size();
          submit(sent.get(sent.size() - 1 - random.nextInt(recent)));
        }
      }
    }
  }

  /**
   * The put holds nothing that the leader counts, so the delete must not free the source's blobs.
   */
  private void moveKnowingNoBlobs() {
    node.settle();
    follow();
    RowKey source = new RowKey(Keys.object(BUCKET, utf8(key())));
    byte[] stored = rows.get(source);
    if (stored != null) {
      node.write(put("moved", Records.location(stored)).setBucket(PLAIN));
      Write.Builder delete = Requests.write();
      delete.getDeleteBuilder().setKey(keyOf(source));
      if (random.nextBoolean()) {
        Put other = put("other", newBlob()).getPutBuilder().setBirth(node.birthToken()).build();
        BatchOp drop = BatchOp.newBuilder().setDelete(delete.getDelete()).build();
        delete.getBatchBuilder().addOps(drop).addOpsBuilder().setPut(other);
      }
      refusals.merge(node.write(delete).getCause(), 1, Integer::sum);
      follow();
      assertThat(rows).containsKey(source);
      node.write(Requests.delete("moved").setBucket(PLAIN));
    }
  }

  /** A plain bucket takes any location that has no count, so the blob must be live at the put. */
  private void copyToThePlainBucket() {
    node.drain();
    follow();
    if (!held().isEmpty()) {
      node.write(put("copied", anyHeldBlob()).setBucket(PLAIN));
    }
  }

  private void goOnWithAnUpload() {
    List<RowKey> open = keysOf(RowKind.UPLOAD).toList();
    Write.Builder write = Requests.write();
    if (open.size() < 2) {
      write.getBeginUploadBuilder().getRecordBuilder().setKey(utf8(key()));
      submit(Requests.request(write));
      return;
    }
    byte[] upload = open.get(random.nextInt(open.size())).bytes();
    long id = UploadRows.idOf(upload);
    List<Part> parts = partsOf(id).toList();
    int choice = random.nextInt(8);
    if (choice == 0) {
      send(abort(upload));
    } else if (choice < 3 && !parts.isEmpty()) {
      write
          .getCompleteUploadBuilder()
          .setKey(NumberedKeys.keyOf(upload))
          .setUploadId(id)
          .setEtag("whole")
          .addAllParts(parts.subList(random.nextInt(parts.size()), parts.size()));
      send(write);
    } else {
      boolean isStaged = choice == 3;
      ByteString blob = isStaged ? anyHeldBlob() : newBlob();
      write
          .getPutPartBuilder()
          .setKey(NumberedKeys.keyOf(upload))
          .setUploadId(id)
          .getPartBuilder()
          .setNumber(1 + random.nextInt(3))
          .setEtagBytes(blob)
          .setLocation(blob);
      if (isStaged) {
        send(write);
      } else {
        sendAsNew(write);
      }
    }
  }

  private void advance() {
    switch (random.nextInt(4)) {
      case 0 -> node.finishReads();
      case 1 -> node.commitOne();
      case 2 -> node.apply(2);
      default -> node.settle();
    }
    if (!node.scans.isEmpty() && random.nextBoolean()) {
      node.scans.removeFirst().run();
    }
    if (random.nextInt(100) == 0) {
      node.crashAndLead(random.nextInt(3));
    }
    follow();
  }

  private void passMinutes(int minutes) {
    for (long step = 0; step < minutes * 60L / AnswerClock.STEP.toSeconds(); step++) {
      node.nanos += AnswerClock.STEP.toNanos();
      node.write(Requests.put("tick", "e").setBucket(PLAIN));
    }
  }

  private void takeBackup() {
    follow();
    backup = new TreeMap<>(rows);
  }

  /**
   * The data layer gives back the backup's blobs, as the manual requires. All others stay freed.
   */
  private void restore() {
    node.settle();
    follow();
    rows = new TreeMap<>(backup);
    entries = 0;
    node.restore(loader -> rows.forEach((key, value) -> loader.add(new Row(key.bytes(), value))));
    born.clear();
    born.addAll(held());
    announced.removeAll(born);
  }

  private void removeEverything() {
    node.settle();
    follow();
    keysOf(RowKind.UPLOAD).forEach(upload -> node.write(abort(upload.bytes())));
    List.of("k0", "k1", "k2").forEach(key -> node.write(Requests.delete(key).setObjectModel(true)));
    node.drain();
    follow();
  }

  /** Checks each entry that has been committed since the last call. */
  private void follow() {
    for (; entries < node.log.size(); entries++) {
      ByteString payload = node.log.get(entries).bytes();
      for (Effect effect : Payload.decode(payload).effects()) {
        if (effect.after() == null) {
          rows.remove(effect.key());
        } else if (RowScope.DATA.includes(effect.key().bytes())) {
          rows.put(effect.key(), effect.after());
          born.add(blobOf(effect.key()));
        }
      }
      born.remove(ByteString.EMPTY);
      LoggedChanges.of(payload).stream()
          .flatMap(change -> change.getFreesList().stream())
          .forEach(blob -> assertThat(announced.add(blob)).as("%s is freed once", blob).isTrue());
      assertThat(held()).noneMatch(announced::contains);
      for (RowKey key : keysOf(RowKind.OBJECT).toList()) {
        ObjectRecord object = Records.decode(requireNonNull(rows.get(key)));
        assertThat(partsOf(object.getUploadId()).count())
            .isGreaterThanOrEqualTo(object.getPartCount());
      }
    }
  }

  private Set<ByteString> held() {
    return rows.keySet().stream()
        .map(this::blobOf)
        .filter(blob -> !blob.isEmpty())
        .collect(Collectors.toSet());
  }

  private ByteString blobOf(RowKey row) {
    return switch (row.kind()) {
      case OBJECT -> Records.location(requireNonNull(rows.get(row)));
      case PART -> PartRows.decode(requireNonNull(rows.get(row))).getLocation();
      default -> ByteString.EMPTY;
    };
  }

  private Stream<RowKey> keysOf(RowKind kind) {
    return rows.keySet().stream().filter(key -> key.kind() == kind);
  }

  private Stream<Part> partsOf(long id) {
    return rows.subMap(PartRows.key(id, 1), PartRows.end(id)).values().stream()
        .map(PartRows::decode);
  }

  private ByteString anyHeldBlob() {
    List<ByteString> held =
        held().stream().sorted(ByteString.unsignedLexicographicalComparator()).toList();
    return held.isEmpty() ? newBlob() : held.get(random.nextInt(held.size()));
  }

  private ByteString newBlob() {
    return utf8("blob" + blobs++);
  }

  private String key() {
    return "k" + random.nextInt(3);
  }

  private void sendAsNew(Write.Builder write) {
    send(Requests.fromStore(Requests.request(write), node.birthToken()).getWrite().toBuilder());
  }

  /** The first attempt may be lost, and any number may follow. */
  private void send(Write.Builder write) {
    sent.add(Requests.request(write));
    if (random.nextInt(5) > 0) {
      submit(sent.getLast());
    }
  }

  private void submit(Request request) {
    node.pipeline.submit(request, reply -> refusals.merge(reply.getCause(), 1, Integer::sum));
    node.pipeline.poll();
  }

  private static ByteString keyOf(RowKey object) {
    byte[] row = object.bytes();
    return ByteString.copyFrom(row).substring(Keys.nameOffset(row, row.length));
  }

  private static Write.Builder abort(byte[] upload) {
    Write.Builder abort = Requests.write();
    abort
        .getAbortUploadBuilder()
        .setKey(NumberedKeys.keyOf(upload))
        .setUploadId(UploadRows.idOf(upload));
    return abort;
  }

  private static Write.Builder put(String key, ByteString location) {
    Write.Builder put = Requests.put(key, "e");
    put.getPutBuilder().getRecordBuilder().setLocation(location);
    return put;
  }
}
