package quarry.meta.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import quarry.meta.client.transport.NodeTrust;
import quarry.meta.protocol.Replies;

/** An idle client does not read its folder, so its next replies must wait for that. */
class RereadTrustTest {
  private final Semaphore disk = new Semaphore(0);

  @Test
  void repliesWaitForTheFolderButOnlyForASecondIfItsDiskHangs() {
    try (StubNode node = new StubNode(1);
        QuarryClient client =
            QuarryClient.builder(List.of(node.address()))
                .timeout(Duration.ofMinutes(1))
                .tls(new HungFolder())
                .build()) {
      node.script = request -> Replies.ok(1);
      long start = System.nanoTime();

      assertThat(client.readIndex()).isOne();

      assertThat(System.nanoTime() - start).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(1000));
    } finally {
      disk.release(100);
    }
  }

  private final class HungFolder implements NodeTrust {
    @Override
    @SuppressWarnings("NullAway") // The stub node has no TLS.
    public SslContext get() {
      return null;
    }

    @Override
    public String clusterId() {
      return StubNode.CLUSTER;
    }

    @Override
    public Set<String> revoked() {
      return Set.of();
    }

    @Override
    public void offer(String signedList) {}

    @Override
    public void reread() {
      disk.acquireUninterruptibly();
    }
  }
}
