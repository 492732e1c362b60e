package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.putOf;
import static quarry.meta.namespace.Requests.utf8;
import static quarry.meta.namespace.Requests.write;

import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.namespace.write.KnownClasses;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Reply;

class StorageClassesTest {
  private final TestNode node = new TestNode(WriteLimits.DEFAULT, 1 << 20);

  @ParameterizedTest
  @ValueSource(strings = {"standard", "GLACEIR", "STANDARD "})
  void aNewClusterRefusesAnUnknownClassAndTheWholeBatchWithIt(String name) {
    node.write(Requests.createBucket());
    Batch.Builder batch =
        Batch.newBuilder()
            .addOps(BatchOp.newBuilder().setPut(of("a", "GLACIER")))
            .addOps(BatchOp.newBuilder().setPut(of("b", name)));

    Reply reply = node.write(write().setBatch(batch));

    assertThat(reply.getError()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(reply.getCause()).isEqualTo(Cause.UNKNOWN_STORAGE_CLASS);
    assertThat(reply.getMessage()).contains("'" + name + "'");
    assertThat(node.namespace.totals().objects()).isZero();
    assertThat(put("a", "EXPRESS_ONEZONE")).isEqualTo(ErrorCode.OK);
  }

  @Test
  void anAdminAddsAndRemovesClassesButNotS3s() {
    node.write(Requests.createBucket());
    node.edit(KnownClasses.add("COLD"));
    node.flushAndRestart();
    assertThat(put("a", "COLD")).isEqualTo(ErrorCode.OK);

    node.edit(KnownClasses.remove("COLD"));
    assertThat(put("b", "COLD")).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(rename("a", "b")).isEqualTo(ErrorCode.OK);
    assertThat(node.edit(KnownClasses.remove("GLACIER")).getError())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void anUpgradedClusterKnowsEveryStoredClassEvenOfAnObjectThatMovesBehindTheSurvey() {
    upgradeWith(
        loader -> {
          store(loader, "a", "FIRST");
          IntStream.range(0, 5000).forEach(i -> store(loader, "m" + i, ""));
          store(loader, "y", "MOVING");
          store(loader, "z", "LAST");
        });
    node.scans.removeFirst().run();
    assertThat(rename("y", "b")).isEqualTo(ErrorCode.OK);
    assertThat(put("c", "LAST")).as("not refused before it is found").isEqualTo(ErrorCode.OK);
    node.write(Requests.delete("c"));
    finishSurvey();

    assertThat(known()).containsExactly("FIRST", "LAST", "MOVING");
    assertThat(put("d", "GLACEIR")).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    node.scans.clear();
    node.flushAndRestart();
    node.settle();
    assertThat(node.scans).as("only the looks at totals and at parts to remove").hasSize(2);
    node.scans.removeFirst().run();
    node.scans.removeFirst().run();
    node.settle();
    assertThat(node.scans).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void thousandsOfStoredClassesDoNotShutOutOneThatIsInUse(int thousands) {
    upgradeWithTapeBehindOtherClasses(thousands);

    assertThat(known().contains("TAPE")).isEqualTo(thousands == 1);
    assertThat(node.edit(KnownClasses.add("TAPE")).getError()).isEqualTo(ErrorCode.OK);
    assertThat(put("y", "TAPE")).isEqualTo(ErrorCode.OK);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/upgrade-refuses-stored-classes.md",
      withExceptions = AssertionError.class)
  void aStoredClassNeedsNoAdminHoweverManyThereAre() {
    upgradeWithTapeBehindOtherClasses(5);

    assertThat(put("y", "TAPE")).isEqualTo(ErrorCode.OK);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/upgrade-refuses-stored-classes.md",
      withExceptions = AssertionError.class)
  void aClassThatIsMistypedDuringTheSurveyDoesNotBecomeKnown() {
    upgradeWith(loader -> store(loader, "a", "FIRST"));
    put("b", "GLACEIR");
    finishSurvey();

    assertThat(known()).doesNotContain("GLACEIR");
  }

  private void upgradeWithTapeBehindOtherClasses(int thousands) {
    upgradeWith(
        loader -> {
          IntStream.range(0, 1000 * thousands).forEach(i -> store(loader, "" + i, "JOB-" + i));
          store(loader, "z", "TAPE");
        });
    finishSurvey();
  }

  /** Starts on objects whose classes nobody has recorded, as after format level 1. */
  private void upgradeWith(Consumer<Loader> objects) {
    BucketRecord bucket = BucketRecord.newBuilder().setName(Requests.BUCKET).build();
    node.restore(objects.andThen(loader -> loader.add(bucket)));
    node.settle();
  }

  private static void store(Loader loader, String key, String storageClass) {
    loader.add(utf8(Requests.BUCKET), of(key, storageClass).getRecord());
  }

  private void finishSurvey() {
    while (!node.scans.isEmpty()) {
      node.scans.removeFirst().run();
      node.settle();
    }
  }

  private Set<String> known() {
    return KnownClasses.added(node.namespace.settings());
  }

  private ErrorCode put(String key, String storageClass) {
    return node.write(write().setPut(of(key, storageClass))).getError();
  }

  private ErrorCode rename(String key, String to) {
    return node.write(write().setRename(Rename.newBuilder().setKey(utf8(key)).setTo(utf8(to))))
        .getError();
  }

  private static Put.Builder of(String key, String storageClass) {
    Put.Builder put = putOf(key, "e");
    put.getRecordBuilder().setStorageClass(storageClass);
    return put;
  }
}
