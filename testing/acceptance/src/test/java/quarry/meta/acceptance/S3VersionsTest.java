package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.VersionListPage;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Versions through the AWS SDK, on a node's S3 port and in the example store, against a model. */
@Tag("slow")
class S3VersionsTest extends ExampleStoreFixture {
  private static final String NULL = "null";
  private static final List<String> KEYS = List.of("a", "a b/c", "a b/d", "z");

  /** A delete marker has no data. */
  private record Version(String id, @Nullable String data) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aNodeKeepsS3sRules(int seed) {
    try (S3Client node =
        S3Clients.to(cluster.describe(), cluster.describe().node("voter-1")).build()) {
      new Story(node, seed).run(() -> {});
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void theStoreDoesTooAndKeepsJustTheBlobsOfItsVersions(int seed) throws IOException {
    store.startCollector(HOUR);
    Story story = new Story(s3, seed);
    story.run(this::awaitOnlyBlobsOfVersions);

    store.stopCollector();
    story.run(() -> {});
    Files.delete(store.folder.resolve(".cursor"));
    store.startCollector(HOUR);
    store.awaitCollector();
    awaitOnlyBlobsOfVersions();
    story.check();

    assertRefused(409, () -> s3.deleteBucket(r -> r.bucket(bucket)));
    new Cli(clusterDir).ok("rm", "-r", "--all-versions", "--object-model", bucket);
    awaitOnlyBlobsOfVersions();
    assertThat(ExampleStore.blobs(store.folder, bucket)).isEmpty();
    s3.deleteBucket(r -> r.bucket(bucket));
  }

  @Test
  void anOldVersionKeepsItsPartsAndCanBeCopiedToAnotherBucket() {
    setStatus(s3, BucketVersioningStatus.ENABLED);
    String upload = s3.createMultipartUpload(r -> r.bucket(bucket).key("k")).uploadId();
    List<CompletedPart> parts = new ArrayList<>();
    for (String data : List.of("x".repeat(5 << 20), "tail")) {
      int number = parts.size() + 1;
      String etag =
          s3.uploadPart(
                  r -> r.bucket(bucket).key("k").uploadId(upload).partNumber(number),
                  RequestBody.fromString(data))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(number).eTag(etag).build());
    }
    String id =
        s3.completeMultipartUpload(
                r ->
                    r.bucket(bucket).key("k").uploadId(upload).multipartUpload(u -> u.parts(parts)))
            .versionId();
    put("k", "later");
    String other = bucket + "-next";
    s3.createBucket(r -> r.bucket(other));
    var copied =
        s3.copyObject(
            r ->
                r.sourceBucket(bucket)
                    .sourceKey("k")
                    .sourceVersionId(id)
                    .destinationBucket(other)
                    .destinationKey("c"));

    assertThat(
            s3.getObjectAsBytes(r -> r.bucket(bucket).key("k").versionId(id).partNumber(2))
                .asUtf8String())
        .isEqualTo("tail");
    assertThat(copied.copySourceVersionId()).isEqualTo(id);
    assertThat(copied.versionId()).isNull();
    assertThat(s3.headObject(r -> r.bucket(other).key("c")).contentLength())
        .isEqualTo((5 << 20) + 4);
  }

  @Test
  void aHeadsMissNamesTheMarkerThatHidesItsKey() {
    setStatus(s3, BucketVersioningStatus.ENABLED);
    put("k", "data");
    delete("k");

    SdkHttpResponse refusal = refusalOf(() -> s3.headObject(r -> r.bucket(bucket).key("k")));

    assertThat(refusal.firstMatchingHeader("x-amz-delete-marker")).hasValue("true");
  }

  @Test
  void aListingGoesOnAfterANullVersionThatIsDeletedBetweenPages() {
    put("k", "before versioning");
    setStatus(s3, BucketVersioningStatus.ENABLED);
    put("k", "current");
    put("l", "next");
    List<String> listed = new ArrayList<>();

    for (var page : s3.listObjectVersionsPaginator(r -> r.bucket(bucket).maxKeys(2))) {
      page.versions().forEach(version -> listed.add(version.key()));
      s3.deleteObject(r -> r.bucket(bucket).key("k").versionId(NULL));
    }

    assertThat(listed).containsExactly("k", "k", "l");
  }

  @Test
  void badInputChangesNothing() {
    assertRefused(
        400,
        () ->
            s3.putBucketVersioning(
                r -> r.bucket(bucket).versioningConfiguration(c -> c.status("On"))));
    assertRefused(
        501,
        () ->
            s3.putBucketVersioning(
                r ->
                    r.bucket(bucket)
                        .versioningConfiguration(c -> c.status("Enabled").mfaDelete("Enabled"))));
    assertRefused(501, () -> s3.getObjectLockConfiguration(r -> r.bucket(bucket)));
    assertRefused(400, () -> s3.deleteObject(r -> r.bucket(bucket).key("k").versionId("-1")));
    assertRefused(404, () -> s3.headObject(r -> r.bucket(bucket).key("k").versionId("7")));
    assertThat(s3.getBucketVersioning(r -> r.bucket(bucket)).status()).isNull();
  }

  private void setStatus(S3Client through, BucketVersioningStatus status) {
    through.putBucketVersioning(
        r -> r.bucket(bucket).versioningConfiguration(c -> c.status(status)));
    assertThat(through.getBucketVersioning(r -> r.bucket(bucket)).status()).isEqualTo(status);
  }

  private void awaitOnlyBlobsOfVersions() {
    Set<String> live = new HashSet<>();
    for (VersionListPage page : client.versions().listAll(ListQuery.of(bucket))) {
      for (ObjectVersion each : page.versions()) {
        if (!each.isDeleteMarker()) {
          ExampleStore.locations(client.uploads().partsOfVersion(bucket, each.key(), each.id()))
              .forEach(live::add);
        }
      }
    }
    await()
        .atMost(MixedCluster.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(ExampleStore.blobs(store.folder, bucket))
                    .containsExactlyInAnyOrderElementsOf(live));
  }

  private final class Story {
    private final S3Client api;
    private final Random random;

    /** Newest first. */
    private final SortedMap<String, List<Version>> model = new TreeMap<>();

    private @Nullable BucketVersioningStatus status;

    Story(S3Client api, int seed) {
      this.api = api;
      this.random = new Random(seed);
    }

    void run(Runnable beforeEachCheck) {
      for (int step = 1; step <= 120; step++) {
        if (step % 12 == 0) {
          status =
              random.nextInt(3) == 0
                  ? BucketVersioningStatus.SUSPENDED
                  : BucketVersioningStatus.ENABLED;
          setStatus(api, status);
        }
        write(KEYS.get(random.nextInt(KEYS.size())));
        if (step % 30 == 0) {
          beforeEachCheck.run();
          check();
        }
      }
    }

    private List<Version> of(String key) {
      return model.computeIfAbsent(key, _ -> new ArrayList<>());
    }

    private void write(String key) {
      Version named = of(key).isEmpty() ? null : of(key).get(random.nextInt(of(key).size()));
      int kind = random.nextInt(9);
      if (named == null || kind < 4) {
        String data = "data " + random.nextInt();
        add(
            key,
            api.putObject(r -> r.bucket(bucket).key(key), RequestBody.fromString(data)).versionId(),
            data);
      } else if (kind == 4) {
        var deleted = api.deleteObject(r -> r.bucket(bucket).key(key));
        assertThat(deleted.deleteMarker()).isEqualTo(status == null ? null : true);
        add(key, deleted.versionId(), null);
      } else if (kind == 5) {
        var deleted = api.deleteObject(r -> r.bucket(bucket).key(key).versionId(named.id));
        assertThat(deleted.versionId()).isEqualTo(named.id);
        assertThat(deleted.deleteMarker()).isEqualTo(named.data == null ? true : null);
        of(key).remove(named);
      } else if (kind == 6) {
        deleteBothWays(key, named);
      } else {
        copy(key, named, KEYS.get(random.nextInt(KEYS.size())));
      }
    }

    private void deleteBothWays(String key, Version named) {
      ObjectIdentifier plain = ObjectIdentifier.builder().key(key).build();
      ObjectIdentifier withId = plain.toBuilder().versionId(named.id).build();
      List<DeletedObject> deleted =
          api.deleteObjects(r -> r.bucket(bucket).delete(d -> d.objects(withId, plain))).deleted();
      assertThat(deleted.getFirst().versionId()).isEqualTo(named.id);
      of(key).remove(named);
      add(key, deleted.getLast().deleteMarkerVersionId(), null);
    }

    private void copy(String key, Version named, String to) {
      Runnable copy =
          () -> {
            var copied =
                api.copyObject(
                    r ->
                        r.sourceBucket(bucket)
                            .sourceKey(key)
                            .sourceVersionId(named.id)
                            .destinationBucket(bucket)
                            .destinationKey(to));
            assertThat(copied.copySourceVersionId()).isEqualTo(named.id);
            add(to, copied.versionId(), named.data);
          };
      if (named.data == null) {
        assertRefused(400, copy::run);
      } else {
        copy.run();
      }
    }

    private void add(String key, @Nullable String told, @Nullable String data) {
      if (status == BucketVersioningStatus.ENABLED) {
        assertThat(told).isNotNull().isNotEqualTo(NULL);
      } else {
        assertThat(told).isEqualTo(status == null || data != null ? null : NULL);
      }
      String id = Objects.requireNonNullElse(told, NULL);
      of(key).removeIf(version -> version.id.equals(id));
      if (status != null || data != null) {
        of(key).addFirst(new Version(id, data));
      }
    }

    void check() {
      List<String> expected = new ArrayList<>();
      for (Map.Entry<String, List<Version>> each : model.entrySet()) {
        String key = each.getKey();
        for (Version version : each.getValue()) {
          boolean isLatest = version.equals(each.getValue().getFirst());
          expected.add(line(key, version.id, isLatest, version.data == null));
          checkRead(key, version, version.id);
          if (isLatest) {
            checkRead(key, version, null);
          }
        }
      }
      assertThat(list(null, 1)).isEqualTo(expected);
      assertThat(list(null, 1000)).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(list("/", 1))
          .isEqualTo(
              expected.stream().map(it -> it.startsWith("a b/") ? "a b/" : it).distinct().toList());
    }

    private void checkRead(String key, Version version, @Nullable String id) {
      if (version.data == null) {
        for (SdkHttpResponse refusal :
            List.of(
                refusalOf(() -> api.getObjectAsBytes(r -> r.bucket(bucket).key(key).versionId(id))),
                refusalOf(() -> api.headObject(r -> r.bucket(bucket).key(key).versionId(id))))) {
          assertThat(refusal.statusCode()).isEqualTo(id == null ? 404 : 405);
          assertThat(refusal.firstMatchingHeader("x-amz-delete-marker")).hasValue("true");
          assertThat(refusal.firstMatchingHeader("x-amz-version-id")).hasValue(version.id);
        }
        return;
      }
      String shown = id == null && version.id.equals(NULL) ? null : version.id;
      var got = api.getObjectAsBytes(r -> r.bucket(bucket).key(key).versionId(id));
      assertThat(got.asUtf8String()).isEqualTo(version.data);
      assertThat(got.response().versionId()).isEqualTo(shown);
      assertThat(api.headObject(r -> r.bucket(bucket).key(key).versionId(id)).versionId())
          .isEqualTo(shown);
    }

    private List<String> list(@Nullable String delimiter, int maxKeys) {
      List<String> found = new ArrayList<>();
      for (var page :
          api.listObjectVersionsPaginator(
              r -> r.bucket(bucket).delimiter(delimiter).maxKeys(maxKeys).encodingType("url"))) {
        page.versions().forEach(v -> found.add(line(v.key(), v.versionId(), v.isLatest(), false)));
        page.deleteMarkers()
            .forEach(m -> found.add(line(m.key(), m.versionId(), m.isLatest(), true)));
        page.commonPrefixes().forEach(prefix -> found.add(prefix.prefix()));
      }
      return found;
    }
  }

  private static String line(String key, String id, boolean isLatest, boolean isMarker) {
    return "%s: %s %s %s".formatted(key, id, isLatest, isMarker);
  }

  private static SdkHttpResponse refusalOf(ThrowingCallable call) {
    return catchThrowableOfType(S3Exception.class, call).awsErrorDetails().sdkHttpResponse();
  }
}
