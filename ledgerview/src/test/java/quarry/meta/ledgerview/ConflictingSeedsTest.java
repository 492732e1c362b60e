package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.Source;
import quarry.meta.ledgerview.billing.MeterOptions;
import quarry.meta.ledgerview.host.MirrorMetrics;
import quarry.meta.ledgerview.host.MirrorThreads;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.View;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** A client whose seeds belong to two histories refuses every read that names neither. */
@Timeout(120)
class ConflictingSeedsTest extends OnEachEngine {
  private record RefusingClient(String clusterId) implements Source {
    @Override
    public CompletableFuture<Reply> send(Request request) {
      return CompletableFuture.completedFuture(
          Reply.newBuilder()
              .setError(ErrorCode.INVALID_ARGUMENT)
              .setCause(Cause.CONFLICTING_SEEDS)
              .build());
    }
  }

  @Test
  void aNewMirrorStops() throws Exception {
    rig.stopConcurrentReader();
    List<View> views = List.of(new BucketUsage());
    MeterOptions billing = new MeterOptions(null, null);
    Source client = new RefusingClient(cluster.clusterId());
    MirrorMetrics metrics = new MirrorMetrics(views);
    try (Database database = new Database(rig.dialect())) {
      assertThatExceptionOfType(QuarryException.class)
          .isThrownBy(
              () -> MirrorThreads.run(views, billing, null, folder, client, database, metrics))
          .matches(QuarryException::hasConflictingSeeds);
      assertThat(database.historyId()).isZero();
    }
  }

  @Test
  void aDatabaseNamesTheHistoryThatItHasMirroredOrAdopted() throws Exception {
    cluster.historyId = 7;
    rig.startBuilt();
    rig.stopConcurrentReader();
    try (Database database = new Database(rig.dialect())) {
      assertThat(database.historyId()).isEqualTo(7);
      database.adopt("cluster-b", 8, Long.MAX_VALUE);
      assertThat(database.historyId()).isEqualTo(8);
    }
  }
}
