package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class SeaweedFsTest {
  @Test
  void aPortIsClaimedOnceThoughNothingListensOnIt() throws IOException {
    int first = SeaweedFs.claimPorts(SeaweedFs.PORTS);

    assertThat(SeaweedFs.claim(first + SeaweedFs.PORTS - 1, SeaweedFs.PORTS)).isFalse();
  }
}
