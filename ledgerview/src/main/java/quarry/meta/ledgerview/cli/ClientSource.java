package quarry.meta.ledgerview.cli;

import java.util.concurrent.CompletableFuture;
import quarry.meta.client.QuarryClient;
import quarry.meta.ledgerview.mirror.Source;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** The public client, bound to the cluster that it first reached. */
record ClientSource(QuarryClient client, String clusterId) implements Source, AutoCloseable {
  @Override
  public CompletableFuture<Reply> send(Request request) {
    return client.send(request);
  }

  @Override
  public void close() {
    client.close();
  }
}
