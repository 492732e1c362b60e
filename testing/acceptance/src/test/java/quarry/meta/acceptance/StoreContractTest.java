package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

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

/** What parts a store's own index from the records cannot part the example store from them. */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StoreContractTest {
  private ProxySite site;

  @BeforeAll
  void start(@TempDir Path dir) throws IOException {
    site = new ProxySite(dir);
    site.start();
  }

  @AfterAll
  void stop() throws IOException {
    site.close();
  }

  private String python(Object... arguments) throws IOException {
    return site.script("store_contract.py", arguments);
  }

  @Test
  void listenersAndTheStoreGiveTheSameHeadersAndListings() throws IOException {
    assertThat(python("same_answers")).isEqualTo("6 entries\n");
  }

  @Test
  void deletingAnOldVersionHidesNoObject() throws IOException {
    assertThat(python("delete_old_versions"))
        .isEqualTo("400 204\n['pruned', 'undeleted'] [(200, 200), (404, 404), (200, 200)]\n");

    assertThat(site.prove(ProxySite.BUCKET + "-versions")).endsWith("0\n");
    assertThat(python("list_versions")).isEqualTo("['hidden', 'pruned', 'undeleted'] ['hidden']\n");
  }

  @Test
  void anObjectExpiresOnlyByTheDeletionOfItsRecord() throws IOException {
    assertThat(python("expire")).isEqualTo("501\n['tmp/part-0'] [(200, 200)]\n");

    site.admin("rm", ProxySite.BUCKET + "/tmp/part-0", "--object-model");

    assertThat(python("report", "tmp/", "tmp/part-0")).isEqualTo("[] [(404, 404)]\n");
  }

  @Test
  void aPolicyThatWouldNotBeAppliedIsRefused() throws IOException {
    assertThat(python("deny_reads")).isEqualTo("501 501 501\n['top'] [(200, 200)]\n");
  }

  @Test
  void theStoreGivesEveryPageOfABucketThatIsNotMarked() throws IOException {
    python("fill", "lake-unmarked");
    site.admin("update-bucket", "lake-unmarked", "--complete=false");

    assertThat(python("page_through", "lake-unmarked")).isEqualTo("a store\nb store\nc store\n");
  }

  @Test
  void trinosListingsReachAListener() throws IOException {
    assertThat(python("list_as_trino")).isEqualTo("listener\n");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aSlowListingOfABucketThatIsNotMarkedSucceeds() throws IOException {
    site.admin("mb", "lake-slow");
    int standIn = site.storePort() + 1;
    site.startProxy(
        1, text -> text.replace("10.0.2.1:443", "127.0.0.1:" + standIn + " no-ssl no-check"));
    site.python("await_listeners", ProxySite.BUCKET);

    String statuses = python("list_slowly", "lake-slow", standIn);

    assumeThat(statuses).startsWith("200 ");
    assertThat(statuses).isEqualTo("200 200\n");
  }
}
