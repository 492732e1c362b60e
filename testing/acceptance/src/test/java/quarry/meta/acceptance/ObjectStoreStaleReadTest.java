package quarry.meta.acceptance;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import example.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** The example store, on a node that lags as far as each read allows. */
class ObjectStoreStaleReadTest {
  @Test
  void aStaleReaderFindsTheObjectThatReplacedACollectedOne(@TempDir Path blobs) throws IOException {
    byte[] data = {7};
    Files.write(blobs.resolve("blob-2"), data);
    try (PosingNode node =
            new PosingNode(ServerSocketFactory.getDefault(), "c", ObjectStoreStaleReadTest::read);
        QuarryClient client = QuarryClient.builder(List.of(node.address())).build()) {
      ObjectStore store =
          new ObjectStore(client.withMaxStaleness(Duration.ofSeconds(5)), "photos", blobs);

      assertThat(store.get("k")).hasValue(data);
    }
  }

  /** The object was written at index 1, and replaced at index 2. */
  private static Optional<Reply> read(Request request) {
    long index = request.getMaxStalenessMs() > 0 ? Math.max(1, request.getMinIndex()) : 2;
    PartPage.Builder page = PartPage.newBuilder();
    page.getRecordBuilder().setSize(1).setVersion(index).setLocation(copyFromUtf8("blob-" + index));
    return Optional.of(Replies.ok(index, page.build()))
        .filter(_ -> request.hasListParts() || request.hasReadIndex());
  }
}
