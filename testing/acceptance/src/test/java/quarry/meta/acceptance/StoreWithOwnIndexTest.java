package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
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
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** SeaweedFS behind the proxy, as an old store is during a migration. */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StoreWithOwnIndexTest {
  private ProxySite site;

  @BeforeAll
  void start(@TempDir Path dir) throws IOException {
    site = new ProxySite(dir);
    site.startWithOwnIndex();
  }

  @AfterAll
  void stop() throws IOException {
    site.close();
  }

  @Test
  @Order(1)
  void itCannotBeMarkedThoughItRecordsEveryWrite() throws IOException {
    assertThat(site.prove(ProxySite.BUCKET))
        .contains("keeps an index of its own")
        .endsWith("exit 4\n");

    assertThat(site.python("await_store_for_listings")).isEmpty();
  }

  /** The store has two commits of a table. A job that misses the second would overwrite it. */
  @ParameterizedTest
  @ValueSource(strings = {"path", "virtual"})
  @Order(1)
  void itAnswersForABucketWhoseRecordsAreMissing(String style) throws IOException {
    String bucket = ProxySite.BUCKET + "-" + style;
    String fromStore = "HEAD from store, max-age=60; 0.json 1.json from store\n";
    site.python("commit_twice", bucket);
    assertThat(site.python("read_commits", bucket, style)).isEqualTo(fromStore);

    site.admin("mb", bucket);
    site.admin("put", bucket + "/0.json", "--size=1", "--etag=e");
    assertThat(site.python("read_commits", bucket, style)).isEqualTo(fromStore);
  }

  @Test
  @Order(2)
  @ExpectedToFail("journal/bugs/proxy-gives-token-to-other-side.md")
  void itsTokenReachesItThoughItLooksLikeAListeners() throws IOException {
    assertThat(site.listings("page_after_a_lookalike")).isEqualTo("B\n");
  }

  @Test
  @Order(3)
  void aHeadGivesItsHeadersThoughNobodyRecordedThem() throws IOException {
    site.markWithoutProof();
    site.admin("put", ProxySite.BUCKET + "/cached", "--size=1", "--etag=e");

    assertThat(site.python("cache_control")).isEqualTo("max-age=60\nmax-age=60\n");
  }

  @Test
  @Order(4)
  void withNoListenerReadyItAnswers() throws IOException {
    site.markWithoutProof();
    site.python("write_table", 12);
    ProcessHandle.of(site.pid("voter")).orElseThrow().destroyForcibly();

    assertThat(site.python("await_store_listing")).isEqualTo("6 partitions\n");
    // That answer may have followed a listener's 503, before the health check had failed twice.
    site.awaitLog("proxy", "listener-2 is DOWN, reason: Layer7 wrong status");
    assertThat(site.python("await_store_listing")).isEqualTo("6 partitions\n");
  }
}
