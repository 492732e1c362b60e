package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Real clients at the one endpoint of {@link ProxySite}. The later tests kill its listeners. */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ProxyTest {
  private static final List<String> ROWS =
      IntStream.range(0, 12_000).mapToObj(id -> "day=" + id % 6 + " " + id).sorted().toList();

  private static final int MANY = 20_000;

  private ProxySite site;

  @BeforeAll
  void writeTable(@TempDir Path dir) throws IOException {
    site = new ProxySite(dir);
    prepare(site);
    site.start();
    site.python("write_table", ROWS.size());
    site.addRecords(IntStream.range(0, MANY).mapToObj("many/%05d"::formatted));
    record(ProxySite.BUCKET + "/whole");
  }

  /** As it is, listeners forward nothing, and reads take two passes. */
  void prepare(ProxySite fresh) throws IOException {}

  @AfterAll
  void stop() throws IOException {
    site.close();
  }

  @Test
  @Order(1)
  void pyarrowFindsAndReadsTheTable() throws IOException {
    assertThat(site.python("read_table").lines().sorted().toList()).isEqualTo(ROWS);
  }

  @Test
  @Order(1)
  void hadoopFindsAndReadsTheTable() throws IOException, GeneralSecurityException {
    assertThat(site.java(HadoopJob.class).lines().sorted().toList()).isEqualTo(ROWS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"path", "virtual"})
  @Order(1)
  void listenersGetHeadsAndListingsAndNothingElse(String style) throws IOException {
    assertThat(site.python("routes", style))
        .isEqualTo(
            """
            head_object: listener 200
            head_object, imported: store 200
            head_object, with a header of the caller's: store 200
            head_object, missing: listener 404
            head_object, presigned: listener 200
            list_objects_v2, presigned: listener 200
            list_objects_v2, from a browser: store 200
            head_bucket: store 200
            head_object, which only the store can judge: store 404
            head_object, unknown key: store 403
            list_objects_v2: listener 200
            list_objects_v2, with owners: listener 200
            list_objects: listener 200
            list_object_versions: store 200
            list_buckets: store 200
            head_object, limited key: store 200
            head_object, limited key, presigned: store 200
            head_object, hidden from that key: store 403
            list_objects_v2, hidden from that key: store 403
            list_objects_v2, that key with a listener's token: listener 503
            list_objects_v2, that token and a payer: listener 400
            get_object: store 200
            get_object, at the top: store 200
            get_object, presigned: store 200
            head_object, a part: store 206
            head_object, with its checksum: store 200
            head_object, unsigned: store 403
            list_objects_v2, temporary key: store 403
            list_objects_v2, expected owner: store 200
            list_objects_v2, with restore status: listener 200
            list_multipart_uploads: store 200
            get_bucket_acl: store 501
            delete_object: store 204
            delete_objects: store 200
            """);
  }

  @ParameterizedTest
  @ValueSource(strings = {"path", "virtual"})
  @Order(1)
  void listenersAnswerForABucketOnlyWhileItIsMarkedComplete(String style) throws IOException {
    String bucket = ProxySite.BUCKET + "-" + style;
    String fromStore = "HEAD from store, max-age=60; 0.json 1.json from store\n";
    site.python("commit_twice", bucket);
    site.admin("update-bucket", bucket, "--complete=false");
    assertThat(site.python("read_commits", bucket, style)).isEqualTo(fromStore);

    assertThat(site.prove(bucket)).contains("Proved").endsWith("exit 0\n");
    site.python("await_listeners", bucket, style);
    assertThat(site.python("read_commits", bucket, style))
        .isEqualTo(fromStore.replace("store", "listener"));

    site.admin("update-bucket", bucket, "--complete=false");
    assertThat(site.python("read_commits", bucket, style, 2)).isEqualTo(fromStore);
  }

  /** Records an object with its headers declared whole, so that listeners answer its HEAD. */
  private void record(String object, String... options) {
    Stream<String> put =
        Stream.of(
            "put",
            object,
            "--size=1",
            "--etag=e",
            "--content-type=text/plain",
            "--meta=:cache-control=max-age=60",
            "--meta=:headers=whole");
    site.admin(Stream.concat(put, Stream.of(options)).toArray());
  }

  /** Names of one and two characters, which fill the 2 KiB beside the recorded headers. */
  static Stream<String> mostEntries() {
    return IntStream.range(0, 1020).mapToObj(i -> "--meta=" + Integer.toString(i, 36) + "=");
  }

  @Test
  @Order(1)
  void aHeadGivesEveryEntryOfUserMetadata() throws IOException {
    record(ProxySite.BUCKET + "/entries", mostEntries().toArray(String[]::new));
    assertThat(site.python("head_many_entries")).isEqualTo("1020 entries\n");
  }

  @Test
  @Order(1)
  void aListenersTokenIsKnownWhateverNameItHolds() throws IOException {
    for (String character : List.of("a", "é", "€", "😀")) {
      site.addRecords(
          Stream.of(1, 2, 3, 14, 15, 16, 255).map(count -> '~' + character.repeat(count)));
    }
    assertThat(site.python("list_one_by_one")).isEqualTo("28 pages from listeners\n");
  }

  @Test
  @Order(2)
  void aListingStaysWithTheSideOnWhichItBegan() throws IOException {
    assertThat(site.python("list_across_an_outage", site.pid("listener-1"), site.pid("listener-2")))
        .isEqualTo(
            """
            a listener's objects, with none ready: 503
            a key that begins as a listener's token does: 400 from example-store
            a listener's objects: listener
            the store's objects: store
            """);
  }

  /** 5,000 new connections at once, 5,500 idle connections, and 1,024 busy connections. */
  @ParameterizedTest
  @CsvSource({"burst, 1", "idle, 1", "busy, 1", "burst, 4", "idle, 4", "busy, 4"})
  @Order(3)
  void manyConnectionsTakeNoListenerOutOfService(String load, int threads) throws IOException {
    restartProxy(threads);
    assertThat(site.load(load)).isEqualTo("200 from a listener\n");
    assertThat(site.log("proxy")).doesNotContain("is DOWN");
  }

  @Test
  @Order(3)
  void aJobThatStopsReadingALongPageDelaysNoOtherJob() throws IOException {
    site.addRecords(IntStream.range(0, 1000).mapToObj(("long/%03d" + "x".repeat(1000))::formatted));
    restartProxy(1);

    assertThat(site.load("stalled")).isEqualTo("200 from a listener\n");
  }

  @Test
  @Order(4)
  void theManualsConfigurationFollowsListenersThroughDns() throws IOException {
    String manual = Files.readString(Path.of("../../docs/operations/proxy.md"));
    int start = manual.indexOf("resolvers dns\n");
    String sections = manual.substring(start, manual.indexOf("```", start));
    site.startProxy(
        1, text -> text.replaceFirst("(?s)backend listeners from.*?(?=backend quarry)", sections));
    assertThat(site.python("follow_dns"))
        .isEqualTo(
            """
            127.0.1.1: listener-1
            127.0.1.1 127.0.1.2: listener-1 listener-2
            127.0.1.2: listener-2
            """);
  }

  /** A new process replaces the socket files before it finds that it cannot have its ports. */
  @Test
  @Order(4)
  void afterAFailedReloadTheStoreAnswers() throws IOException {
    restartProxy(4);
    site.failAReload();

    site.python("await_store_for_listings");

    restartProxy(4);
  }

  private void restartProxy(int threads) throws IOException {
    site.startProxy(threads, UnaryOperator.identity());
    site.python("await_listeners", ProxySite.BUCKET);
  }

  @Test
  @Order(5)
  void killingAListenerInMidListingFailsNoCall() throws IOException {
    restartProxy(4);
    assertThat(site.python("list_while_killing", site.pid("listener-1")))
        .isEqualTo(
            """
            before: listener-1 listener-2
            after: listener-2
            every listing had %d keys
            """
                .formatted(MANY));
  }

  @Test
  @Order(6)
  void withNoListenerTheStoreAnswers() throws IOException {
    ProcessHandle.of(site.pid("listener-2")).orElseThrow().destroyForcibly();
    assertThat(site.python("await_store_listing")).isEqualTo("6 partitions\n");
  }
}
