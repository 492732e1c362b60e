package quarry.meta.acceptance;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Snapshot;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.protocol.BirthTokens;
import quarry.meta.protocol.wire.BirthToken;

/** The leader learns that a write is a tenant's, also when a listener has forwarded it. */
@Tag("slow")
class TenantsLocationsTest {
  /** Its location is "json". */
  private static final String PUT =
      "{'bucket':'own','key':'json','size':1,'etag':'e','location':'anNvbg==','birthToken':'%s'}"
          .replace('\'', '"');

  @Test
  void onlyATenantsOwnBlobIsAnnouncedAsFree(@TempDir Path temp) throws Exception {
    try (SecureCluster cluster = new SecureCluster(temp);
        QuarryClient admin = cluster.client("admin")) {
      cluster.credentials("add", "acme", "--role", "write", "--bucket", "own");
      BirthToken birth = admin.birthToken();
      admin.createBucket("theirs");
      admin.batch("theirs", List.of(located("java", birth), located("json", birth)));
      ChangeStream stream = admin.withObjectModel().changesAfter(admin.cursor());
      try (QuarryClient tenant = cluster.client("acme")) {
        tenant.createBucket("own", BucketUpdate.of().countBlobs(true));
        tenant.batch("own", List.of(located("java", birth), located("honest", birth)));
      }
      cluster.awaitReady("listener");
      await()
          .atMost(MixedCluster.PATIENCE)
          .until(
              () ->
                  cluster
                          .post(
                              "put",
                              PUT.formatted(BirthTokens.format(birth)),
                              cluster.token("acme"))
                          .statusCode()
                      == 200);

      List.of("java", "json", "honest").forEach(key -> admin.withObjectModel().delete("own", key));

      await().atMost(MixedCluster.PATIENCE).until(() -> countsNoBlob(admin));
      List<ByteString> freed = new ArrayList<>();
      for (long end = admin.readIndex(); stream.cursor().index() < end; ) {
        stream.next(Duration.ofSeconds(1)).stream()
            .flatMap(entry -> entry.getChangesList().stream())
            .forEach(change -> freed.addAll(change.getFreesList()));
      }
      assertThat(freed).containsExactly(copyFromUtf8("honest"));
    }
  }

  private static boolean countsNoBlob(QuarryClient admin) {
    try (Snapshot snapshot = admin.snapshot()) {
      return StreamSupport.stream(snapshot.scanOtherRows().spliterator(), false)
          .flatMap(page -> page.getOtherRowsList().stream())
          .noneMatch(row -> RowKind.of(row.getKey().toByteArray()) == RowKind.BLOB_COUNT);
    }
  }

  private static PutOp located(String name, BirthToken birth) {
    return PutOp.of(name, 1, "e").newLocation(copyFromUtf8(name), birth);
  }
}
