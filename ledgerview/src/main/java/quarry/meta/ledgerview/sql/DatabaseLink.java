package quarry.meta.ledgerview.sql;

import java.sql.Connection;
import java.sql.SQLException;

/** An open connection, with what its kind of database needs around each transaction. */
public interface DatabaseLink extends AutoCloseable {
  /** Auto-commit is off. */
  Connection jdbc();

  /** Must come before a transaction's first statement. */
  void begin() throws SQLException;

  default void afterCommit() throws SQLException {}

  /** Rolls back what is not committed. */
  @Override
  void close() throws SQLException;
}
