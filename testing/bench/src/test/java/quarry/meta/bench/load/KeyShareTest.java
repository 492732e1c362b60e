package quarry.meta.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Layout;

class KeyShareTest {
  private final Dataset dataset = new Dataset(Layout.LAKE, 20_000);

  @Test
  void itNumbersExactlyTheKeysOfTheWantedDirectories() throws IOException {
    Predicate<Directory> isWanted = directory -> directory.id() % 10 >= 7;
    int[] wanted =
        IntStream.range(0, dataset.keys())
            .filter(key -> isWanted.test(dataset.directoryOf(key)))
            .toArray();
    KeyShare share = KeyShare.of(dataset, isWanted);
    assertThat(IntStream.range(0, share.size()).map(share::key).toArray()).isEqualTo(wanted);
    assertThat(IntStream.range(0, dataset.keys()).filter(share::contains).toArray())
        .isEqualTo(wanted);
  }

  @Test
  void anEmptyShareIsRefused() {
    assertThatIOException().isThrownBy(() -> KeyShare.of(dataset, _ -> false));
  }
}
