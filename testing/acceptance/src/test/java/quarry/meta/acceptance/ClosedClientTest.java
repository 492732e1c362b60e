package quarry.meta.acceptance;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.SessionEvent;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;
import quarry.meta.storage.log.StoppedLog;

/** A session's id is random, so the test has a cluster to itself and finds the id in its log. */
@Tag("slow")
class ClosedClientTest {
  private static final String BUCKET = "bucket";

  @Test
  void closingAClientFreesItsWriteSession(@TempDir Path dir) throws Exception {
    ClusterSpec spec = new ClusterSpec(dir.resolve("c")).voters(3).listeners(2);
    LocalCluster cluster = LocalCluster.start(spec.small().withoutLedgerview());
    List<String> seeds = cluster.describe().addresses();
    Request.Builder request = Request.newBuilder();
    try (QuarryClient client = QuarryClient.builder(seeds).build()) {
      client.createBucket(BUCKET);
      try (QuarryClient job = QuarryClient.builder(seeds).build()) {
        job.put(BUCKET, PutOp.of("k", 1, "e"));
        request.getWriteIdBuilder().setSession(lastSessionToWrite(cluster)).setSequence(2);
        request.getWriteBuilder().setBucket(BUCKET).getDeleteBuilder().setKey(copyFromUtf8("k"));
        assertThat(client.send(request.build()).join().getError()).isEqualTo(ErrorCode.OK);
      }

      await()
          .until(() -> client.send(request.build()).join().getError() == ErrorCode.SESSION_EXPIRED);
    } finally {
      cluster.discard();
    }
  }

  /** A voter may lack the last write, so it takes the log that has the most. */
  private static long lastSessionToWrite(LocalCluster cluster) throws IOException {
    List<SessionEvent> longest = List.of();
    for (ClusterFile.Node voter : cluster.describe().voters()) {
      List<SessionEvent> answers = answersOf(voter);
      if (answers.size() > longest.size()) {
        longest = answers;
      }
    }
    return longest.getLast().session();
  }

  private static List<SessionEvent> answersOf(ClusterFile.Node voter) throws IOException {
    List<SessionEvent> events = new ArrayList<>();
    StoppedLog.replay(
        Path.of(voter.dataDir(), "log"),
        Position.getDefaultInstance(),
        entry -> {
          if (entry.getKind() == Entry.Kind.DATA) {
            events.addAll(Payload.decode(entry.getPayload()).events());
          }
        });
    events.removeIf(event -> !(event instanceof SessionEvent.Answered));
    return events;
  }
}
