package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.util.Optional;
import quarry.meta.archive.wire.NextBase;
import quarry.meta.backup.BackupSource;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.UnwatchedTime;
import quarry.meta.protocol.wire.ChangePage;

/**
 * The cluster, as an archiver sees it. Calls block, and throw {@link QuarryException}. Thread-safe.
 */
interface LogSource {
  /**
   * A namespace that a node holds still.
   *
   * @param oldReset see {@link quarry.meta.client.Snapshot#oldReset}
   * @param release lets the node drop it
   */
  record Pinned(
      Cursor cursor,
      long timeMs,
      Optional<ByteString> oldReset,
      Optional<UnwatchedTime> unwatched,
      BackupSource namespace,
      Runnable release) {
    Point point() {
      return new Point(cursor.index(), cursor.hash(), timeMs);
    }

    NextBase toStored() {
      NextBase.Builder base =
          NextBase.newBuilder().setAt(point().toStored()).setToken(namespace.token().orElse(""));
      oldReset.ifPresent(
          told -> base.getOldResetBuilder().setSetting(told).setIndex(cursor.index()));
      return base.build();
    }
  }

  /**
   * A node's answer.
   *
   * @param isDetached see {@link quarry.meta.client.ChangeStream#wasDetached}
   */
  record Page(long nodeIndex, ChangePage changes, boolean isDetached) {}

  /** Takes up the pin of this token if a node still has it, or else pins the newest namespace. */
  Pinned pin(Optional<String> token);

  /** Renews the pin of this token, or gives nothing if it is lost. Throws if its node is silent. */
  Optional<Pinned> renew(String token);

  /**
   * Returns a page of full entries, for {@link ProvedChanges} alone. Fails with CURSOR_COMPACTED
   * only if no node can be found that has them.
   *
   * @param patient whether to wait long enough for a slow link, or for a node to restart
   */
  Page changesAfter(Cursor cursor, boolean patient);
}
