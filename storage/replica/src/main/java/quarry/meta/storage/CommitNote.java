package quarry.meta.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.wire.Position;
import quarry.meta.storage.format.CommittedEntry;

/**
 * An entry of a voter's log that is known to be committed, for a rescue. It is never synced: an old
 * note is still true, and without one the store's own position serves.
 */
final class CommitNote {
  private static final Logger LOG = LoggerFactory.getLogger(CommitNote.class);
  private static final String NAME = "quarry-meta.committed";
  private static final StoredFile<CommittedEntry> FORMAT =
      new StoredFile<>("QCOM", CommittedEntry.parser());

  private CommitNote() {}

  static void write(DataFolder folder, Position committed) throws IOException {
    CommittedEntry note =
        CommittedEntry.newBuilder()
            .setIndex(committed.getIndex())
            .setHash(committed.getHash())
            .build();
    try (FileChannel file =
        FileChannel.open(folder.disk().held(folder.path(NAME)), CREATE, WRITE, NOFOLLOW_LINKS)) {
      Disk.write(file, FORMAT.encode(note), 0);
    }
  }

  /** Empty if the note is missing, damaged or unreadable. Neither a node nor a rescue needs it. */
  static Optional<CommittedEntry> read(Path dataFolder) {
    try {
      return Optional.of(FORMAT.read(dataFolder.resolve(NAME)));
    } catch (DamagedDataException e) {
      return Optional.empty();
    } catch (IOException e) {
      LOG.warn("Cannot read how far the log was committed: {}", e.toString());
      return Optional.empty();
    }
  }
}
