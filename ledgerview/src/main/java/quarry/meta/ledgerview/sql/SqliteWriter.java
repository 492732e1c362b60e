package quarry.meta.ledgerview.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;

/**
 * A writer's connection to an SQLite file. SQLite would go on writing to a file that has been
 * deleted or replaced, where no reader finds it, so each transaction first looks for that.
 */
final class SqliteWriter implements DatabaseLink {
  private final Connection connection;
  private final WalCheckpointer checkpointer;
  private final Map<Path, @Nullable Object> fileKeys = new LinkedHashMap<>();

  /** The connection must have read {@code file}, so that its write-ahead log is open. */
  SqliteWriter(Path file, Connection connection, WalCheckpointer checkpointer) throws SQLException {
    this.connection = connection;
    this.checkpointer = checkpointer;
    for (Path part : new Path[] {file, Path.of(file + "-wal"), Path.of(file + "-shm")}) {
      fileKeys.put(part, fileKey(part));
    }
  }

  @Override
  public Connection jdbc() {
    return connection;
  }

  @Override
  public void begin() throws SQLException {
    checkStillThere();
  }

  @Override
  public void checkStillThere() throws SQLException {
    for (var part : fileKeys.entrySet()) {
      if (!Objects.equals(fileKey(part.getKey()), part.getValue())) {
        throw new WrongDatabaseException(
            part.getKey() + " was deleted or replaced while in use; start the mirror again");
      }
    }
  }

  /**
   * The checkpointer's connection stays open. SQLite would take the closing of the last one for the
   * time to copy its log into the file and delete it, on a disk that may just be failing.
   */
  @Override
  public void abandon() throws SQLException {
    connection.close();
  }

  @Override
  public void closeReplaced() throws SQLException {
    checkpointer.closeWithoutCheckpoint();
  }

  @Override
  public void afterCommit() throws SQLException {
    checkpointer.afterCommit();
  }

  @Override
  public void close() throws SQLException {
    try (checkpointer) {
      connection.close();
    }
  }

  /** Only looks the file up: closing a descriptor of it would drop SQLite's locks. */
  private static @Nullable Object fileKey(Path path) throws SQLException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      throw new SQLException(e);
    }
  }
}
