package quarry.meta.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterShapeTest {
  @TempDir Path dir;

  @Test
  void aRestartKeepsWhatItDoesNotMention() throws IOException {
    ClusterShape created = ClusterShape.create(spec().voters(3).basePort(7200).logRetention(99L));
    created.save(dir);
    assertThat(ClusterShape.restart(spec().defaultBasePort(7100))).isEqualTo(created);
    assertThat(ClusterShape.restart(spec().listeners(7)).nodes()).isEqualTo(10);
  }

  @Test
  void aRestartCannotChangeTheVoters() throws IOException {
    ClusterShape.create(spec().voters(3).basePort(7200)).save(dir);
    assertThatThrownBy(() -> ClusterShape.restart(spec().voters(5)))
        .hasMessageContaining("--voters 3");
    assertThatThrownBy(() -> ClusterShape.restart(spec().basePort(7300)))
        .hasMessageContaining("--base-port 7200");
  }

  @ParameterizedTest
  @CsvSource({"4096,4096", "64k,65536", "1MB,1048576", "16MiB,16777216", "2 g,2147483648"})
  void sizesTakeBinarySuffixes(String text, long bytes) {
    assertThat(new SizeConverter().convert(text)).isEqualTo(bytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0", "-1", "1.5g", "lots", "999999999999t"})
  void badSizesAreRefused(String text) {
    assertThatThrownBy(() -> new SizeConverter().convert(text)).hasMessageContaining("not a size");
  }

  private ClusterSpec spec() {
    return new ClusterSpec(dir);
  }
}
