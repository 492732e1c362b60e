package quarry.meta.ledgerview.sql;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.sql.jdbc.DatabaseException;
import quarry.meta.ledgerview.sql.jdbc.DatabaseInUseException;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.periods.EvidenceGuard;

/**
 * A writer's connection. It is opened on demand, and dropped at a failure that it does not survive.
 * Threads that share one take turns in the order that they came, except for {@link #transactFirst}.
 */
final class WriterConnection implements AutoCloseable {
  /** The body of a transaction. It is committed unless it throws. */
  @FunctionalInterface
  interface Work<T> {
    T run(Sql sql) throws SQLException;
  }

  /** The same, with no result. */
  @FunctionalInterface
  interface Update {
    void run(Sql sql) throws SQLException;
  }

  /** The longest chain is the index of the meter's pages, their table, and both of its row. */
  private static final int MAX_REPAIRS = 4;

  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");
  private static final Duration MIN_REST = Duration.ofSeconds(2);
  private static final int REST_FACTOR = 10;

  private final Dialect dialect;
  private final Lock turn = new ReentrantLock(true);

  /** Held around the turn, so that only one ordinary transaction at a time has or awaits that. */
  private final Lock queue = new ReentrantLock(true);

  private @Nullable DatabaseLink link;

  /** The link that failed, until another is open. It knows which file this was. */
  private @Nullable DatabaseLink abandoned;

  /** Kept, so that the next thread does not create a file again that has just been deleted. */
  private @Nullable WrongDatabaseException refusal;

  /** Whether a transaction has found Ledgerview's tables here. */
  private boolean hadTables;

  /** Whether the database has been seen, even if it could not be opened. */
  private boolean existed;

  private long nextRebuildNanos = System.nanoTime();

  WriterConnection(Dialect dialect) {
    this.dialect = dialect;
    this.existed = dialect.mayExist();
  }

  Dialect dialect() {
    return dialect;
  }

  /**
   * Inside one of its transactions: {@link Schema#claim}. Tables that were here are not made anew,
   * since that would spoil a restore which is about to begin.
   */
  void claim(Sql sql, String clusterId) throws SQLException {
    Schema schema = new Schema(sql);
    if (schema.isClaimedBy(clusterId)) {
      hadTables = true;
      return;
    } else if (schema.exists()) {
      hadTables = true;
    } else if (hadTables) {
      throw new IllegalStateException(
          dialect + " has lost its tables. Restore it, or restart the mirror to begin afresh");
    }
    schema.claim(clusterId);
  }

  void update(Update update) {
    transact(
        sql -> {
          update.run(sql);
          return true;
        });
  }

  <T> T transact(Work<T> work) {
    queue.lock();
    try {
      return transactFirst(work);
    } finally {
      queue.unlock();
    }
  }

  /** Waits only for the transaction that is under way. */
  <T> T transactFirst(Work<T> work) {
    try {
      return inTurn(work);
    } catch (DatabaseException e) {
      throw mended(e);
    }
  }

  /** Returns the failure, after which the next try may find its corrupt page gone. */
  DatabaseException mended(DatabaseException failure) {
    if (dialect.canTruncate()) {
      mend(failure, MAX_REPAIRS);
    } else if (failure.isCorruption()) {
      rebuildFile(failure);
    }
    return failure;
  }

  /** A rebuild that fails has held up the sound views for nothing, so a rest follows it. */
  private void rebuildFile(DatabaseException failure) {
    long began = System.nanoTime();
    turn.lock();
    try {
      if (began - nextRebuildNanos >= 0) {
        inTurn(
            sql -> {
              dialect.rebuildFile(sql.connection(), new FileRepair());
              return true;
            });
      }
    } catch (WrongDatabaseException e) {
      throw e;
    } catch (RuntimeException e) {
      long now = System.nanoTime();
      nextRebuildNanos = now + Math.max(MIN_REST.toNanos(), REST_FACTOR * (now - began));
      failure.addSuppressed(e);
      LOG.error(
          "A corrupt file could not be rebuilt: {}. If this lasts, stop the mirror, and put a copy"
              + " back without the -wal file",
          e.getMessage());
    } finally {
      turn.unlock();
    }
  }

  /** A repair may meet another corrupt page, which then has to go first. */
  private void mend(DatabaseException failure, int tries) {
    if (tries == 0 || !failure.isCorruption()) {
      return;
    }
    try {
      inTurn(
          sql -> {
            new PageRepair(sql).mendBookkeeping(failure);
            return true;
          });
    } catch (DatabaseException e) {
      failure.addSuppressed(e);
      LOG.warn("A corrupt page could not be repaired yet: {}", e.getMessage());
      mend(e, tries - 1);
    }
  }

  private <T> T inTurn(Work<T> work) {
    boolean isFit = false;
    turn.lock();
    try {
      if (refusal != null) {
        throw refusal;
      }
      if (link == null) {
        checkStillThere();
        link = connect();
        closeReplaced();
      }
      link.begin();
      EvidenceGuard guard = new EvidenceGuard(new Sql(link.jdbc(), dialect));
      T result = work.run(new Sql(link.jdbc(), dialect, guard));
      guard.beforeCommit();
      link.jdbc().commit();
      link.afterCommit();
      isFit = true;
      return result;
    } catch (WrongDatabaseException e) {
      refusal = e;
      throw e;
    } catch (SQLException e) {
      isFit = link != null && link.survives(e);
      throw new DatabaseException(dialect, e);
    } catch (RuntimeException e) {
      isFit = link != null && link.survives(e);
      throw e;
    } finally {
      try {
        if (refusal != null) {
          close();
        } else if (!isFit) {
          abandon();
        }
      } finally {
        turn.unlock();
      }
    }
  }

  private DatabaseLink connect() throws SQLException {
    try {
      return dialect.connectWriter();
    } catch (DatabaseInUseException e) {
      closeReplaced();
      throw e;
    }
  }

  /** See {@link Database#takeUpLogs}. After a failure, the log is to stay. */
  void takeUpLog() {
    turn.lock();
    try {
      if (link == null && abandoned == null && refusal == null && dialect.hasLog()) {
        transactFirst(_ -> true);
      }
    } finally {
      turn.unlock();
    }
  }

  private void checkStillThere() throws SQLException {
    if (abandoned != null) {
      abandoned.checkStillThere();
    }
    if (dialect.mayExist()) {
      existed = true;
    } else if (existed) {
      throw new WrongDatabaseException(
          dialect + " was deleted or moved while in use; start the mirror again");
    }
  }

  private void abandon() {
    DatabaseLink failed = link;
    if (failed != null) {
      link = null;
      abandoned = failed;
      try {
        failed.abandon();
      } catch (SQLException e) {
        throw new DatabaseException(dialect, e);
      }
    }
  }

  private void closeReplaced() throws SQLException {
    DatabaseLink replaced = abandoned;
    abandoned = null;
    if (replaced != null) {
      replaced.closeReplaced();
    }
  }

  @Override
  public void close() {
    turn.lock();
    try (DatabaseLink _ = link;
        DatabaseLink _ = abandoned) {
      link = null;
      abandoned = null;
    } catch (SQLException e) {
      throw new DatabaseException(dialect, e);
    } finally {
      turn.unlock();
    }
  }
}
