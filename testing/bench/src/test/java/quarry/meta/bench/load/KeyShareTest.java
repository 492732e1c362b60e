package quarry.meta.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Layout;

class KeyShareTest {
  private final Dataset dataset = new Dataset(Layout.LAKE, 20_000);

  @Test
  void itNumbersExactlyTheKeysOfTheWantedRanges() throws IOException {
    long[] wanted =
        LongStream.range(0, dataset.keys())
            .filter(key -> dataset.directoryOf(key).id() / 3 % 10 >= 7)
            .toArray();
    KeyShare share =
        KeyShare.of(dataset, directory -> directory.id() / 3, range -> range % 10 >= 7);
    assertThat(LongStream.range(0, share.size()).map(share::key).toArray()).isEqualTo(wanted);
    assertThat(LongStream.range(0, dataset.keys()).filter(share::contains).toArray())
        .isEqualTo(wanted);
  }

  @ParameterizedTest
  @EnumSource(names = {"MIX", "ENGINES", "ICEBERG"})
  void readsStayWithinAShareOfTenBillionKeysThatFewLookUpsFind(Workload workload)
      throws IOException {
    Dataset large = new Dataset(workload.layout(), 10_000_000_000L);
    AtomicInteger lookUps = new AtomicInteger();
    KeyShare share =
        KeyShare.of(
            large,
            directory -> {
              lookUps.incrementAndGet();
              return directory.id() / (large.directories() / 4000);
            },
            range -> range % 20 == 7);
    KeyPicker picker = new KeyPicker(large, share, workload.skew, 7, new SplittableRandom(7));

    long[] read = LongStream.generate(picker::forStat).limit(100_000).toArray();

    assertThat(lookUps).hasValueLessThan(4001 * 40);
    assertThat(LongStream.of(read).filter(key -> !share.contains(key))).isEmpty();
    assertThat(LongStream.of(read).max().orElseThrow()).isGreaterThan(9_000_000_000L);
  }

  @Test
  void anEmptyShareIsRefused() {
    assertThatIOException().isThrownBy(() -> KeyShare.of(dataset, _ -> 0, _ -> false));
  }
}
