package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ProxyRangesTest {
  @Test
  void readsGoToTheOwnersOfTheirRangesAndOutliveOne(@TempDir Path dir) throws IOException {
    try (ProxySite site = new ProxySite(dir)) {
      site.routeByRange();
      site.start();
      Random random = new Random(1);
      byte[] noise = new byte[200];
      site.addRecords(
          IntStream.range(0, 60_000)
              .mapToObj(
                  number -> {
                    random.nextBytes(noise);
                    return "é %05d/%s".formatted(number, HexFormat.of().formatHex(noise));
                  }));

      assertThat(site.script("proxy_forwarding.py", "follow_ranges", site.pid("listener-1")))
          .isEqualTo("each key at one of listener-1 listener-2\nthen at listener-2\n");
    }
  }
}
