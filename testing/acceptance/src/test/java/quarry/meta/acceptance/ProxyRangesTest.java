package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ProxyRangesTest {
  @Test
  void aTableOfManyBuffersIsLoaded(@TempDir Path dir) throws IOException {
    try (ProxySite site = new ProxySite(dir)) {
      site.routeByRange();
      Files.writeString(
          dir.resolve("owners.cfg"),
          """
          global
            lua-load-per-thread "${PROXY_RANGES}"
            nbthread 1
          frontend owners
            mode http
            bind "127.0.0.1:${PROXY_PORT}"
            http-request return content-type text/plain lf-string %[query,lua.owner]
          """);
      site.spawn("proxy", List.of("haproxy", "-db", "-f", "owners.cfg"));

      assertThat(site.script("proxy_forwarding.py", "load_the_longest_table"))
          .isEqualTo("id-4000\n");
    }
  }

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
