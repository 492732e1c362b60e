package quarry.meta.server;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.stream.Stream;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.consensus.replica.Replica;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.server.loop.Periodic;
import quarry.meta.server.loop.PolledLoop;
import quarry.meta.storage.ContactsFile;

/**
 * Stores the voters and a few listeners that a listener knows, as further seeds for its next start.
 * By then its seeds may be gone, and its log may name no voter, or only replaced ones.
 */
final class ContactList implements AutoCloseable {
  private static final long PERIOD_MS = 250;
  private static final int LISTENERS = 4;

  private final ContactsFile file;
  private final Replica replica;
  private final ScheduledThreadPoolExecutor writer =
      new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("contacts", true));
  private volatile List<String> wanted;

  /** Belongs to the writer thread. */
  private List<String> stored;

  ContactList(ContactsFile file, PolledLoop core, Replica replica) {
    this.file = file;
    this.replica = replica;
    this.stored = file.read();
    this.wanted = stored;
    Periodic.start(core.eventLoop(), () -> core.run(this::choose), PERIOD_MS, PERIOD_MS);
    Periodic.start(writer, this::write, PERIOD_MS, PERIOD_MS);
  }

  /** A listener that is still there keeps its place, so that the file seldom changes. */
  private void choose() {
    ReplicaStatus status = replica.status();
    if (status.self().getParentId().isEmpty()) {
      return;
    }
    List<String> before = wanted;
    Stream<String> listeners =
        replica.directory().stream()
            .filter(node -> node.getRole() == NodeInfo.Role.LISTENER && node.getServing())
            .map(NodeInfo::getAddress)
            .filter(address -> !address.equals(status.self().getAddress()))
            .sorted(Comparator.comparing(address -> !before.contains(address)))
            .limit(LISTENERS);
    wanted =
        Stream.concat(status.voters().stream().map(Peer::address), listeners).sorted().toList();
  }

  private void write() {
    List<String> next = wanted;
    if (!next.equals(stored)) {
      try {
        file.write(next);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      stored = next;
    }
  }

  @Override
  public void close() {
    writer.close();
  }
}
