package quarry.meta.bench.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatasetTest {
  @Test
  void fiftyMillionKeysHaveThePublishedShape() {
    Dataset dataset = new Dataset(Layout.LAKE, 50_000_000);
    IntSummaryStatistics lengths = new IntSummaryStatistics();
    IntSummaryStatistics depths = new IntSummaryStatistics();
    for (int key = 0; key < dataset.keys(); key += 997) {
      String name = dataset.directoryOf(key).fileKey(key);
      lengths.accept(name.length());
      depths.accept(name.split("/", -1).length);
    }
    assertThat(dataset.buckets()).hasSize(40_000);
    assertThat((double) dataset.keysIn(0) / dataset.keysIn(99)).isBetween(99.9, 100.1);
    assertThat(lengths.getMin()).isGreaterThanOrEqualTo(60);
    assertThat(lengths.getMax()).isLessThanOrEqualTo(200);
    assertThat(lengths.getAverage()).isBetween(98.0, 102.0);
    assertThat(List.of(depths.getMin(), depths.getMax())).containsExactly(4, 10);
  }

  @ParameterizedTest
  @EnumSource
  void keysSortInTheOrderOfTheirNumbers(Layout layout) {
    Dataset dataset = new Dataset(layout, layout == Layout.LAKE ? 2_000_000 : 20_000);
    List<String> names = new ArrayList<>();
    for (Directory at = dataset.directoryOf(0); at != null; at = at.next()) {
      for (int file = 0; file < at.files(); file++) {
        names.add(at.fileKey(at.firstKey() + file));
      }
      names.add(at.taskKey(1));
    }
    assertThat(names).isSorted().allMatch(name -> name.length() <= 1024);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "WIDE")
  void theLargestDatasetsKeepTheirOrderToo(Layout layout) {
    Dataset dataset = new Dataset(layout, layout.maxKeys());
    List<String> names = new ArrayList<>();
    for (long key = 0; key < dataset.keys(); key += 999_983) {
      Directory at = dataset.directoryOf(key);
      assertThat(key - at.firstKey()).isBetween(0L, at.files() - 1L);
      names.add(at.bucket() + "/" + at.fileKey(key));
    }
    assertThat(dataset.keys()).isEqualTo(20_000_000_000L);
    assertThat(names).isSorted().doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 24, 50, 1001, 1_000_000})
  void everyBucketHoldsAKeyAndEveryKeyHasOneDirectory(int keys) {
    Dataset dataset = new Dataset(Layout.LAKE, keys);
    int next = 0;
    for (String bucket : dataset.buckets()) {
      assertThat(dataset.directoryOf(next).bucket()).isEqualTo(bucket);
      for (Directory at = dataset.directoryOf(next); at != null; at = at.next()) {
        assertThat(at.firstKey()).isEqualTo(next);
        next += at.files();
      }
    }
    assertThat(next).isEqualTo(keys);
  }

  /** A cluster may already hold the keys that an earlier build loaded. */
  @ParameterizedTest
  @CsvSource({
    "LAKE, 1758064132",
    "TABLES, -106452448",
    "FLAT, 1612215609",
    "LONG, -78274823",
    "WIDE, 1510749066"
  })
  void namesNeverChange(Layout layout, int expectedHash) {
    Dataset dataset = new Dataset(layout, 50_000_000);
    int hash = 0;
    for (int key = 0; key < dataset.keys(); key += 9973) {
      Directory at = dataset.directoryOf(key);
      List<String> names =
          List.of(
              at.bucket(),
              at.fileKey(key),
              at.taskKey(key),
              at.parentPrefix(),
              Records.etag(key, key));
      hash = 31 * hash + names.hashCode();
    }
    assertThat(hash).isEqualTo(expectedHash);
  }

  @Test
  void anyOtherCharacterInAnEtagMakesTheRecordCorrupt() {
    var record = Records.create("key", 7, 42);
    for (int at = 0; at < record.getEtag().length(); at++) {
      char[] etag = record.getEtag().toCharArray();
      for (etag[at] = 0; etag[at] < 0x180; etag[at]++) {
        assertThat(Records.stampOf(record.toBuilder().setEtag(new String(etag)), 7, false))
            .isEqualTo(etag[at] == record.getEtag().charAt(at) ? 42 : Records.CORRUPT);
      }
    }
  }

  @Test
  void aRecordChecksOutOnlyUnderItsOwnKey() {
    var record = Records.create("key", 7, 42);
    assertThat(Records.stampOf(record, 7, false)).isEqualTo(42);
    assertThat(Records.stampOf(record, 8, false)).isEqualTo(Records.CORRUPT);
    assertThat(Records.stampOf(record.toBuilder().setSize(1).build(), 7, false))
        .isEqualTo(Records.CORRUPT);
  }
}
