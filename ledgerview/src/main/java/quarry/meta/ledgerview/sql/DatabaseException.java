package quarry.meta.ledgerview.sql;

import java.sql.SQLException;

/** A statement failed, or the database could not be reached. A commit may still have happened. */
public final class DatabaseException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  DatabaseException(Dialect database, SQLException cause) {
    super(database + ": " + reason(cause), cause);
  }

  /** A failed batch's own message quotes the whole statement; the next one says what was wrong. */
  private static String reason(SQLException failure) {
    SQLException next = failure.getNextException();
    return String.valueOf((next != null ? next : failure).getMessage());
  }
}
