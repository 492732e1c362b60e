package quarry.meta.archive;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import quarry.meta.backup.PinnedSource;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.Indexed;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeAddress;

/** Reads a cluster through the public client. */
final class ClusterSource implements LogSource {
  private static final Duration WAIT = Duration.ofMillis(500);

  /** A node that hangs must not hold up the changes for as long as a page of a base may take. */
  private static final Duration CHANGES_TIMEOUT = Duration.ofSeconds(3);

  /** A node that does not answer may be restarting, and may have the longest log. */
  private static final Duration PATIENCE_BEFORE_GAP = Duration.ofSeconds(15);

  private final Session session;

  /** Since when no node that answers has had the next entry. */
  private OptionalLong missingSinceNanos = OptionalLong.empty();

  /** The node that alone was found to have entries, until it has given all that it has. */
  private Optional<String> longestLog = Optional.empty();

  ClusterSource(Session session) {
    this.session = session;
  }

  @Override
  public Pinned pin(Optional<String> token) {
    PinnedSource source = PinnedSource.open(session, token);
    Snapshot snapshot = source.snapshot();
    return new Pinned(snapshot.cursor(), snapshot.timeMs(), source, snapshot::close);
  }

  @Override
  public Indexed<ChangePage> changesAfter(Cursor cursor) {
    Optional<String> node = longestLog;
    longestLog = Optional.empty();
    try {
      return node.isPresent() ? readAt(node.get(), cursor) : read(session, cursor);
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.CURSOR_COMPACTED) {
        throw e;
      }
      return askEveryNode(cursor).orElseThrow(() -> e);
    }
  }

  /** A gap is for ever, and logs differ in length: a new listener's is short. */
  private Optional<Indexed<ChangePage>> askEveryNode(Cursor cursor) {
    Directory directory = session.admin().directory();
    List<NodeAddress> nodes =
        Stream.concat(directory.getListenersList().stream(), directory.getVotersList().stream())
            .toList();
    QuarryException silence = null;
    for (NodeAddress node : nodes) {
      try {
        return Optional.of(readAt(node.getAddress(), cursor));
      } catch (QuarryException e) {
        switch (e.code()) {
          case CURSOR_COMPACTED -> {}
          case UNAVAILABLE -> silence = e;
          default -> throw e;
        }
      }
    }
    long since = missingSinceNanos.orElseGet(System::nanoTime);
    missingSinceNanos = OptionalLong.of(since);
    if (silence != null && System.nanoTime() - since < PATIENCE_BEFORE_GAP.toNanos()) {
      throw silence;
    }
    return Optional.empty();
  }

  private Indexed<ChangePage> readAt(String address, Cursor cursor) {
    Indexed<ChangePage> page = read(session.at(address), cursor);
    if (page.value().getLastIndex() < page.index()) {
      longestLog = Optional.of(address);
    }
    return page;
  }

  private Indexed<ChangePage> read(Session from, Cursor cursor) {
    ChangeStream stream = from.withTimeout(CHANGES_TIMEOUT).fullEntriesAfter(cursor);
    ChangePage page = stream.nextPage(WAIT);
    missingSinceNanos = OptionalLong.empty();
    return new Indexed<>(page.getLastIndex() + stream.lag(), page);
  }
}
