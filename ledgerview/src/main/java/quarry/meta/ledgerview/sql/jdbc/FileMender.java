package quarry.meta.ledgerview.sql.jdbc;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** What {@link Dialect#rebuildFile} must know about the tables. Each call gets the new file. */
public interface FileMender {
  /** Whether the table's rows can be made again, and so are not worth saving if it is corrupt. */
  boolean isDerived(String table);

  /**
   * Conditions that each pick a part of a table which cannot be read whole. Throws if the file is
   * not to be rebuilt without the rest.
   */
  List<String> partsOf(Sql sql, String table) throws SQLException;

  /** Makes the new file fit to be read, though these tables may have lost any of their rows. */
  void settle(Sql sql, Set<String> corrupt) throws SQLException;
}
