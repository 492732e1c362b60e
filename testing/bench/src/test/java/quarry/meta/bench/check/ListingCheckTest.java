package quarry.meta.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Layout;
import quarry.meta.bench.data.Records;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;

/** A bucket of two directories, each with 20 loaded files and 2 task files. */
class ListingCheckTest {
  private static final int OBJECTS = 44;

  private final Dataset dataset = new Dataset(Layout.FLAT, 40);
  private final WriteHistory history = new WriteHistory(dataset);
  private final Directory first = dataset.directoryOf(0);
  private final ObjectPage whole =
      fill(fill(ObjectPage.newBuilder(), first), Objects.requireNonNull(first.next())).build();

  @Test
  void aPageMayEndAnywhereOnlyIfItIsFullAndHasAToken() throws IOException {
    assertThat(check(whole.toBuilder(), 1000)).isEqualTo(OBJECTS);
    for (int count = 1; count < OBJECTS; count++) {
      ObjectPage.Builder page =
          ObjectPage.newBuilder().addAllObjects(whole.getObjectsList().subList(0, count));
      assertWrong(page, count);
      assertThat(check(page.setContinuationToken("more"), count)).isEqualTo(count);
      assertWrong(page, count + 1);
      assertWrong(page, count - 1);
    }
  }

  @Test
  void anyEntryThatIsMissingRepeatedOrChangedIsCaught() {
    for (int i = 0; i < OBJECTS; i++) {
      ObjectRecord right = whole.getObjects(i);
      ByteString longer = right.getKey().concat(ByteString.copyFromUtf8("x"));
      assertWrong(whole.toBuilder().removeObjects(i), 1000);
      assertWrong(whole.toBuilder().addObjects(i, right), 1000);
      assertWrongAt(i, right.toBuilder().setKey(longer));
      assertWrongAt(i, right.toBuilder().setSize(1));
      assertWrongAt(i, right.toBuilder().setStorageClass("ONEZONE_IA"));
      assertWrongAt(i, right.toBuilder().setEtag("g" + right.getEtag().substring(1)));
    }
    assertWrong(whole.toBuilder().addPrefixes(ByteString.copyFromUtf8("a/")), 1000);
  }

  @Test
  void aLoadedKeyMustBeListedUntilThisRunDeletesItAndNotAfterwards() throws IOException {
    for (int key : new int[] {1, 19, 39}) {
      TrackedKey tracked = history.track(dataset.directoryOf(key), key);
      tracked.begin(TrackedKey.ABSENT);
      ObjectPage.Builder without = whole.toBuilder().removeObjects(key < 20 ? key : key + 2);
      assertThat(check(whole.toBuilder(), 1000)).isEqualTo(OBJECTS);
      assertThat(check(without, 1000)).isEqualTo(OBJECTS - 1);

      tracked.tookEffectAt(1);
      assertWrong(whole.toBuilder(), 1000);
      assertThat(check(without, 1000)).isEqualTo(OBJECTS - 1);

      tracked.tookEffectAt(2);
      assertThat(check(whole.toBuilder(), 1000)).isEqualTo(OBJECTS);
      assertWrong(without, 1000);
    }
  }

  @Test
  void withoutExactIndexesAWriteMayShowEarlyButNeverLate() {
    WriteHistory loose = new WriteHistory(dataset, false);
    Checker checker = new Checker(loose);
    TrackedKey task = loose.newTask(first);
    long stamp = loose.newStamp();
    ObjectRecord record = Records.create(task.name(), task.owner(), stamp);
    task.begin(stamp);
    task.tookEffectAt(5);
    checker.tracked(task, null, 4);
    checker.tracked(task, record, 4);
    checker.tracked(task, record, 5);
    assertThatThrownBy(() -> checker.tracked(task, null, 5)).isInstanceOf(WrongAnswer.class);

    task.certainlyFailed();
    assertThatThrownBy(() -> checker.tracked(task, record, 4)).isInstanceOf(WrongAnswer.class);
  }

  @Test
  void aListingOfOneDirectoryMustNotRunIntoTheNext() {
    assertThatThrownBy(
            () -> new Checker(history).objects(first, false, 1000, whole.toByteString(), 1))
        .isInstanceOf(WrongAnswer.class);
  }

  private ObjectPage.Builder fill(ObjectPage.Builder page, Directory directory) {
    for (long key = directory.firstKey(); key < directory.firstKey() + directory.files(); key++) {
      page.addObjects(Records.create(directory.fileKey(key), key, Records.LOADED));
    }
    for (int i = 0; i < 2; i++) {
      TrackedKey task = history.newTask(directory);
      long stamp = history.newStamp();
      task.begin(stamp);
      task.tookEffectAt(1);
      page.addObjects(Records.create(task.name(), task.owner(), stamp));
    }
    return page;
  }

  private void assertWrongAt(int position, ObjectRecord.Builder record) {
    assertWrong(whole.toBuilder().setObjects(position, record), 1000);
  }

  private void assertWrong(ObjectPage.Builder page, int maxKeys) {
    assertThatThrownBy(() -> check(page, maxKeys)).isInstanceOf(WrongAnswer.class);
  }

  private int check(ObjectPage.Builder page, int maxKeys) throws IOException {
    return new Checker(history).objects(first, true, maxKeys, page.build().toByteString(), 1);
  }
}
