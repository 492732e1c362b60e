package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Listeners behind HAProxy forward to the example store, also when it fails or is misnamed. */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ForwardingTest {
  private ProxySite site;
  private Path file;

  @BeforeAll
  void start(@TempDir Path dir) throws IOException {
    site = new ProxySite(dir);
    file = dir.resolve("cluster/listener/forwarding.json");
    site.forwardTo(site.storePort());
    site.start();
    site.addRecords(Stream.of("imported"));
  }

  @AfterAll
  void stop() throws IOException {
    site.close();
  }

  private String python(Object... arguments) throws IOException {
    return site.script("proxy_forwarding.py", arguments);
  }

  @Test
  @Order(1)
  void aForwardedReadGetsTheStoresOwnAnswer() throws IOException {
    assertThat(python("compare_forwarded"))
        .isEqualTo(
            """
            unknown headers: 200
            a checksum: 200
            a failed condition: 412
            an unknown key: 403
            a payer's listing: 200
            """);
  }

  @Test
  @Order(1)
  void aListenersTokenNeverReachesTheStore() throws IOException {
    assertThat(python("later_pages"))
        .isEqualTo("200 listener\n400 listener\n503 listener\n503 listener\n");
  }

  @Test
  @Order(1)
  void norDoesOneInAQueryThatIsSpeltOddly() throws IOException {
    assertThat(python("later_pages_spelt_oddly"))
        .isEqualTo(
            """
            list-type=%32&continuation-token=TOKEN: 200 listener
            list%2Dtype=2&continuation-token=TOKEN: 200 listener
            list-type=2&continuation-token=ENCODED: 200 listener
            list-type=2&%63ontinuation-token=TOKEN: 400 proxy
            list-type=2&continuation%2dtoken=TOKEN: 400 proxy
            list-type=2&continuation-toke%6E=TOKEN: 400 proxy
            list-type=2&continuation-token=&%63ontinuation%2Dtoken=TOKEN: 400 proxy
            list-type=2&continuation-token=!&continuation-token=TOKEN: 400 proxy
            list-type=2&continuation-token=&continuation-token=TOKEN: 400 proxy
            list-type=1&list-type=2&continuation-token=TOKEN: 400 listener
            list-type=2&prefix=%zz&continuation-token=TOKEN: 400 listener
            continuation-token=TOKEN: 403 listener
            versions&continuation-token=TOKEN: 403 listener
            """);
  }

  @Test
  @Order(1)
  void anyOtherParametersNameMayBeEscaped() throws IOException {
    assertThat(python("escaped_names"))
        .isEqualTo(
            """
            /top?response%2Dcontent%2dtype=a: 200 store
            /top?%78-id=GetObject: 200 store
            ?%76ersions=: 200 store
            """);
  }

  /** HAProxy would drop the port 443 from the host, which not every store can make up for. */
  @Test
  @Order(1)
  void aJobThatOffersBothProtocolsGetsHttp1() throws IOException {
    assertThat(python("sign_port_443")).isEqualTo("HEAD 1.1 200\nGET 1.1 200\n");
  }

  /** The curl of Debian 12 cannot offer HTTP/2 alone. */
  @Test
  @Order(3)
  void jobsMayUseHttp2AndSignThePort443() throws IOException {
    restartProxy(text -> text.replace("alpn http/1.1,h2", "alpn h2,http/1.1"));

    assertThat(python("over_http2")).isEqualTo("PUT 2 200\nHEAD 2 200\nGET 2 200\nlist 2 200\n");
    assertThat(python("sign_port_443")).isEqualTo("HEAD 2 200\nGET 2 200\n");
  }

  @Test
  @Order(3)
  void aSiteCanHaveTheLongerHeadsOfRelease050() throws IOException {
    restartProxy(UnaryOperator.identity());
    assertThat(python("long_head")).isEqualTo("400 proxy\n");

    restartProxy(text -> text.replace("\nglobal", "\nglobal\n tune.bufsize 65536"));
    assertThat(python("long_head")).isEqualTo("508 proxy\n");
  }

  private void restartProxy(UnaryOperator<String> editSite) throws IOException {
    site.startProxy(4, editSite);
    site.python("await_listeners", ProxySite.BUCKET);
  }

  @Test
  @Order(1)
  void version1NamesTheOwnerThatTheStoreDoes() throws IOException {
    assertThat(python("compare_version_1")).isEqualTo("listener quarry-meta\n");
  }

  @Test
  @Order(1)
  void aFailedReadGivesOnlyItsOwnKeyTwoPasses() throws IOException {
    Stream<String> put = Stream.of("put", ProxySite.BUCKET + "/entries", "--size=1", "--etag=e");
    site.admin(Stream.concat(put, ProxyTest.mostEntries()).toArray());

    assertThat(python("beside_a_failed_read")).isEqualTo("502 and then 200 store\n");
  }

  @Test
  @Order(2)
  void statusSaysWhoAnsweredAndWhy() throws IOException {
    Process reads =
        site.spawn("reads", ProxySite.pythonCommand("proxy_forwarding.py", "keep_reading"));
    try {
      await()
          .atMost(MixedCluster.PATIENCE)
          .untilAsserted(
              () -> assertThat(site.admin("status")).contains("lake answered (", "lake headers ("));
    } finally {
      reads.destroyForcibly();
    }
  }

  @Test
  @Order(3)
  void aStoppedStoreFailsNoReadThatAListenerCanAnswer() throws IOException {
    assertThat(python("beside_a_stopped_store", site.pid("store"))).isEqualTo("200 listener\n");
  }

  /** The proxy, a wrong secret, and a certificate from another authority. */
  @ParameterizedTest
  @CsvSource({"STORE, PROXY", "cdef\", 0000\"", "'\"ca.pem\"', null"})
  @Order(4)
  void afterAMistakeInTheFileTheProxyAsksTheStoreItself(String right, String wrong)
      throws IOException {
    site.forwardTo(site.storePort());
    Files.writeString(
        file,
        Files.readString(file)
            .replace(
                right.replace("STORE", ":" + site.storePort()),
                wrong.replace("PROXY", ":" + site.proxyPort())));
    restartListeners();

    assertThat(python("without_forwarding")).isEqualTo("200 store\n");
  }

  @Test
  @Order(5)
  void aDeadStoreFailsOnlyItsOwnReads() throws IOException {
    site.forwardTo(site.storePort());
    restartListeners();

    assertThat(python("beside_a_dead_store", site.pid("store"))).isEqualTo("200 listener\n");
  }

  private void restartListeners() throws IOException {
    for (int number = 1; number <= 2; number++) {
      ProcessHandle listener = ProcessHandle.of(site.pid("listener-" + number)).orElseThrow();
      listener.destroyForcibly();
      listener.onExit().join();
      site.startListener(number);
    }
    site.startProxy(1, UnaryOperator.identity());
    site.python("await_listeners", ProxySite.BUCKET);
  }
}
