package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.utf8;

import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Write;

/** Whatever a leader keeps in memory follows from the log, so a refused write leaves no trace. */
class RefusedWritesTest {
  @Property(tries = 100, seed = "1")
  void aLeaderDecidesAsOneThatHasJustStarted(@ForAll long seed) {
    Random random = new Random(seed);
    TestNode lasting = TestNode.with();
    TestNode fresh = TestNode.with();
    for (int turn = 0; turn < 80; turn++) {
      Write.Builder write = anyWrite(random, turn);
      lasting.spaceProblem = random.nextInt(8) == 0 ? "the disk is full" : "";
      fresh.spaceProblem = lasting.spaceProblem;

      assertThat(outcome(lasting, write)).as("%s", write).isEqualTo(outcome(fresh, write));

      fresh.flushAndRestart();
      if (random.nextInt(4) == 0) {
        lasting.flushAndRestart();
      }
    }
  }

  /** The answer, the changes, and whether a reader that knows no shared blobs may see them. */
  private static List<Object> outcome(TestNode node, Write.Builder write) {
    int first = node.log.size();
    ErrorCode error = node.write(write).getError();
    return List.of(
        error,
        node.log.stream()
            .skip(first)
            .flatMap(entry -> LoggedChanges.of(entry.bytes()).stream())
            .map(change -> List.of(change.getBucket(), change.getKey(), change.getFreesList()))
            .toList(),
        node.log.stream().skip(first).allMatch(RefusedWritesTest::suitsOldReaders));
  }

  private static boolean suitsOldReaders(LoggedPayload entry) {
    try {
      new Changes(0, ChangeFilter.limitedTo(List.of("bucket", "other")), false)
          .add(1, 0, entry.bytes());
      return true;
    } catch (Changes.Refusal _) {
      return false;
    }
  }

  private static Write.Builder anyWrite(Random random, int turn) {
    String key = "k" + random.nextInt(2);
    Write.Builder write = Requests.write().setBucket(anyBucket(random));
    ObjectRecord.Builder record = Requests.putOf(key, "e").getRecordBuilder().setSize(1);
    Part.Builder part =
        Part.newBuilder().setNumber(1).setSize(1).setEtag("p").setLocation(utf8("L" + turn));
    switch (random.nextInt(12)) {
      case 0 -> write.getCreateBucketBuilder();
      case 1 -> write.getDeleteBucketBuilder();
      case 2 -> write.getUpdateBucketBuilder().setQuotaObjects(random.nextInt(1, 3));
      case 3 -> write.getBeginUploadBuilder().getRecordBuilder().setKey(utf8(key));
      case 4 -> write.getPutBuilder().setRecord(record.addPartList(part));
      case 5, 6 -> write.getDeleteBuilder().setKey(utf8(key));
      case 7, 8 ->
          write
              .getCopyBuilder()
              .setFromBucket(anyBucket(random))
              .setKey(utf8("k" + random.nextInt(2)))
              .setTo(utf8(key));
      default -> write.getPutBuilder().setRecord(record.setLocation(part.getLocation()));
    }
    boolean displaces = write.hasPut() || write.hasCopy() || write.hasDelete();
    return write.setReturnPrevious(displaces && random.nextBoolean());
  }

  private static String anyBucket(Random random) {
    return random.nextInt(3) == 0 ? "other" : "bucket";
  }
}
