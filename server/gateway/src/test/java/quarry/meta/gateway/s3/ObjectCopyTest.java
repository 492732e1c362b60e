package quarry.meta.gateway.s3;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObjectCopyTest {
  @ParameterizedTest
  @CsvSource({"data/a+b, a b", "/data/a%20b, a b", "data/a%2Bb?versionId=null, a+b"})
  void aPlusInTheSourceIsASpace(String header, String key) {
    assertThat(ObjectCopy.source(header).key().toStringUtf8()).isEqualTo(key);
  }
}
