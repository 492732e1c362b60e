package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import example.store.ObjectStore.Step;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.QuarryClient;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Halts the example store at each step of each write that stores a blob, while writers race each
 * other and sweeps. After each restart, its GETs must equal the listeners' HEADs and listings, and
 * what writers were told. No blob may be missing, and none left over.
 */
@Tag("slow")
@SuppressWarnings("NullAway.Init")
class ObjectStoreCrashTest {
  private static final String BUCKET = ProxySite.BUCKET;
  private static final String SOURCES = BUCKET + "-sources";
  private static final String ABSENT = "";
  private static final int WRITERS = 4;

  private enum Kind {
    PUT,
    COMMIT_IF_ABSENT,
    PART,
    COPY_BETWEEN_BUCKETS
  }

  /** What each key may hold: its last confirmed write, or a later one whose outcome is unknown. */
  private final Map<String, Set<String>> possible = new ConcurrentHashMap<>();

  /** What was confirmed for each key that is put only if it is absent. */
  private final Map<String, String> winners = new ConcurrentHashMap<>();

  /** The data of each upload's part, by the upload's id. */
  private final Map<String, String> uploads = new ConcurrentHashMap<>();

  private ProxySite site;
  private S3Client s3;
  private int starts;

  @Test
  void noAnswerIsWrongAndNoBlobIsLostOrLeaked(@TempDir Path dir) throws IOException {
    try (ProxySite started = new ProxySite(dir);
        QuarryClient client = started.connect();
        S3Client proxied =
            ExampleStore.s3(URI.create("http://127.0.0.1:" + started.proxyPort())).build()) {
      site = started;
      s3 = proxied;
      site.startNodes();
      site.startProxy(
          2,
          text ->
              text.replaceFirst("ssl crt .*", "")
                  .replace("10.0.2.1:443", "10.0.2.1:443 no-ssl no-check"));
      Process store = startStore(Step.BEGUN, 0, false);
      await().atMost(MixedCluster.PATIENCE).ignoreExceptions().untilAsserted(s3::listBuckets);
      s3.createBucket(r -> r.bucket(BUCKET));
      s3.createBucket(r -> r.bucket(SOURCES));
      for (int i = 0; i < WRITERS; i++) {
        String key = "source-" + i;
        await()
            .atMost(MixedCluster.PATIENCE)
            .ignoreExceptions()
            .untilAsserted(
                () -> s3.putObject(r -> r.bucket(SOURCES).key(key), RequestBody.fromString(key)));
      }
      store.destroyForcibly().onExit().join();

      int round = 0;
      for (Kind kind : Kind.values()) {
        for (Step step : Step.values()) {
          // A sweep would hide what the change stream misses, so only every other round has them.
          int seed = round++;
          Process dying = startStore(step, 4 * WRITERS, seed % 2 == 0);
          check(client);
          IntStream.range(0, WRITERS)
              .mapToObj(
                  writer ->
                      CompletableFuture.runAsync(
                          () -> write(kind, writer, seed, dying), Thread::startVirtualThread))
              .toList()
              .forEach(CompletableFuture::join);
          assertThat(dying.exitValue()).as("%s at %s", kind, step).isEqualTo(DyingStore.HALTED);
        }
      }
      startStore(Step.BEGUN, 0, false);
      check(client);
      assertThat(possible.values()).anyMatch(values -> !values.contains(ABSENT));
    }
  }

  private Process startStore(Step step, int count, boolean sweeps) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-Xmx128m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path")));
    command.add(DyingStore.class.getName());
    command.addAll(site.adminAccess());
    command.addAll(List.of("blobs", "" + site.storePort(), step.name(), "" + count, "" + sweeps));
    String name = "store-" + starts++;
    Process store = site.spawn(name, command);
    site.awaitLog(name, "Serving");
    return store;
  }

  private void write(Kind kind, int writer, int round, Process store) {
    Random random = new Random(round * WRITERS + writer);
    for (int i = 0; store.isAlive(); i++) {
      String own = "writer-%d/%d".formatted(writer, random.nextInt(3));
      String key =
          kind == Kind.COMMIT_IF_ABSENT
              ? "log/%d-%d".formatted(round, i)
              : random.nextInt(3) == 0 ? "shared" : own;
      boolean deletes = kind != Kind.COMMIT_IF_ABSENT && random.nextInt(5) == 0;
      String data =
          deletes
              ? ABSENT
              : kind == Kind.COPY_BETWEEN_BUCKETS
                  ? "source-" + random.nextInt(WRITERS)
                  : "%d-%d-%d ".formatted(round, writer, i).repeat(1 + random.nextInt(9000));
      Set<String> values = possible.computeIfAbsent(key, _ -> only(ABSENT));
      values.add(data);
      try {
        send(kind, key, data);
        if (key.startsWith("log/")) {
          assertThat(winners.put(key, data)).as("another winner of " + key).isNull();
        } else if (key.equals(own)) {
          values.retainAll(Set.of(data));
        }
      } catch (S3Exception e) {
        assertThat(e.statusCode()).as(e.toString()).isIn(412, 502, 503, 504);
      } catch (SdkClientException _) {
        // The proxy closes a connection whose store has died.
      }
    }
  }

  private void send(Kind kind, String key, String data) {
    RequestBody body = RequestBody.fromString(data);
    if (data.equals(ABSENT)) {
      s3.deleteObject(r -> r.bucket(BUCKET).key(key));
      return;
    }
    switch (kind) {
      case PUT -> s3.putObject(r -> r.bucket(BUCKET).key(key), body);
      case COMMIT_IF_ABSENT -> s3.putObject(r -> r.bucket(BUCKET).key(key).ifNoneMatch("*"), body);
      case COPY_BETWEEN_BUCKETS ->
          s3.copyObject(
              r ->
                  r.sourceBucket(SOURCES)
                      .sourceKey(data)
                      .destinationBucket(BUCKET)
                      .destinationKey(key));
      case PART -> {
        String id = s3.createMultipartUpload(r -> r.bucket(BUCKET).key(key)).uploadId();
        uploads.put(id, data);
        for (int attempt = 0; attempt < 2; attempt++) {
          s3.uploadPart(r -> r.bucket(BUCKET).key(key).uploadId(id).partNumber(1), body);
        }
        finish(key, id);
      }
    }
  }

  /** Completes an upload with whichever attempt at its part has been recorded. */
  private void finish(String key, String id) {
    List<CompletedPart> parts =
        s3.listParts(r -> r.bucket(BUCKET).key(key).uploadId(id)).parts().stream()
            .map(part -> CompletedPart.builder().partNumber(1).eTag(part.eTag()).build())
            .toList();
    if (parts.isEmpty()) {
      s3.abortMultipartUpload(r -> r.bucket(BUCKET).key(key).uploadId(id));
    } else {
      Objects.requireNonNull(possible.get(key)).add(Objects.requireNonNull(uploads.get(id)));
      s3.completeMultipartUpload(
          r -> r.bucket(BUCKET).key(key).uploadId(id).multipartUpload(u -> u.parts(parts)));
    }
  }

  private void check(QuarryClient client) {
    s3.listMultipartUploads(r -> r.bucket(BUCKET))
        .uploads()
        .forEach(open -> finish(open.key(), open.uploadId()));
    ExampleStore.awaitOnlyLiveBlobs(client, site.blobs(), BUCKET);
    ListObjectsV2Response page =
        await()
            .atMost(MixedCluster.PATIENCE)
            .until(
                () -> s3.listObjectsV2(r -> r.bucket(BUCKET)),
                listed ->
                    listed.sdkHttpResponse().firstMatchingHeader("x-quarry-index").isPresent());
    Map<String, String> listed = new HashMap<>();
    page.contents().forEach(object -> listed.put(object.key(), object.eTag() + object.size()));
    assertThat(possible.keySet()).containsAll(listed.keySet());
    for (String key : new HashSet<>(possible.keySet())) {
      String data = ABSENT;
      String got = null;
      String headed = null;
      try {
        var object = s3.getObjectAsBytes(r -> r.bucket(BUCKET).key(key));
        data = object.asUtf8String();
        got = object.response().eTag() + data.length();
      } catch (NoSuchKeyException _) {
        // It must then be missing from the HEAD and the listing too.
      }
      try {
        var head = s3.headObject(r -> r.bucket(BUCKET).key(key));
        headed = head.eTag() + head.contentLength();
      } catch (NoSuchKeyException _) {
        // Likewise.
      }
      assertThat(got).as(key).isEqualTo(headed).isEqualTo(listed.get(key));
      assertThat(data)
          .as(key)
          .isIn(Objects.requireNonNull(possible.get(key)))
          .isEqualTo(winners.getOrDefault(key, data));
      possible.put(key, only(data));
    }
  }

  private static Set<String> only(String data) {
    Set<String> values = ConcurrentHashMap.newKeySet();
    values.add(data);
    return values;
  }
}
