package quarry.meta.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.InvalidProtocolBufferException;
import quarry.meta.archive.LogSource.Page;
import quarry.meta.client.Cursor;
import quarry.meta.client.Indexed;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.DetachedPages;
import quarry.meta.protocol.LogPosition;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * The only way for entries into an archive. One from a detached log passes only if hashes lead from
 * it to a node's present log, or to a later point of the archive. Thread-safe.
 */
final class ProvedChanges {
  private final LogSource source;
  private final DetachedPages detached = new DetachedPages();

  ProvedChanges(LogSource source) {
    this.source = source;
  }

  /** The archive has this point. */
  void trust(Point point) {
    detached.trust(LogPosition.ofHash(point.index(), point.hash()));
  }

  /** As {@link LogSource#changesAfter}. Entries that cannot be proved count as compacted. */
  Indexed<ChangePage> after(Cursor cursor, boolean patient) {
    Page first = source.changesAfter(cursor, patient);
    if (!first.isDetached()) {
      return new Indexed<>(first.nodeIndex(), first.changes());
    }
    Reply proved =
        detached
            .new Check(
                cursor.index(),
                completedFuture(replyOf(first)),
                at -> completedFuture(readOn(cursor, at)))
            .join();
    if (proved.getError() != ErrorCode.OK) {
      throw QuarryException.of(proved);
    }
    try {
      return new Indexed<>(proved.getIndex(), ChangePage.parseFrom(proved.getBody()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  private Reply readOn(Cursor start, LogPosition at) {
    Cursor cursor = new Cursor(start.clusterId(), start.historyId(), at.index(), at.hash());
    try {
      return replyOf(source.changesAfter(cursor, true));
    } catch (QuarryException e) {
      // A log with another hash there refutes the detached one, and says nothing of the archive.
      ErrorCode code = e.code() == ErrorCode.WRONG_CLUSTER ? ErrorCode.CURSOR_COMPACTED : e.code();
      return Replies.error(code, String.valueOf(e.getMessage())).toBuilder()
          .setLogResumesAfter(
              e.code() == ErrorCode.WRONG_CLUSTER ? at.index() : e.logResumesAfter())
          .build();
    }
  }

  private static Reply replyOf(Page page) {
    return Replies.ok(page.nodeIndex(), page.changes()).toBuilder()
        .setDetached(page.isDetached())
        .build();
  }
}
