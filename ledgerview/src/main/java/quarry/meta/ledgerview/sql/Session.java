package quarry.meta.ledgerview.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A writer's connection. It is opened on demand and dropped at any failure, which rolls back.
 * Threads that share one take turns in the order that they came.
 */
final class Session implements AutoCloseable {
  /** The body of a transaction. It is committed unless it throws. */
  @FunctionalInterface
  interface Work<T> {
    T run(Sql sql) throws SQLException;
  }

  private final Dialect dialect;
  private final Lock turn = new ReentrantLock(true);
  private @Nullable Connection connection;
  private Dialect.@Nullable Upkeep upkeep;

  Session(Dialect dialect) {
    this.dialect = dialect;
  }

  <T> T transact(Work<T> work) {
    boolean committed = false;
    turn.lock();
    try {
      if (connection == null) {
        connection = dialect.connectWriter();
        upkeep = dialect.startUpkeep();
        connection.setAutoCommit(false);
      }
      T result = work.run(new Sql(connection, dialect));
      connection.commit();
      if (upkeep != null) {
        upkeep.afterCommit();
      }
      committed = true;
      return result;
    } catch (SQLException e) {
      throw new DatabaseException(dialect, e);
    } finally {
      try {
        if (!committed) {
          close();
        }
      } finally {
        turn.unlock();
      }
    }
  }

  @Override
  public void close() {
    turn.lock();
    try (Dialect.Upkeep _ = upkeep;
        Connection _ = connection) {
      connection = null;
      upkeep = null;
    } catch (SQLException e) {
      throw new DatabaseException(dialect, e);
    } finally {
      turn.unlock();
    }
  }
}
