package quarry.meta.ledgerview;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.UUID;
import quarry.meta.ledgerview.sql.Dialects;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.periods.Evidence;

/** The databases that each test runs against. */
enum Engine {
  SQLITE {
    @Override
    String create(Path folder) {
      return "jdbc:sqlite:" + folder.resolve(UUID.randomUUID() + ".db");
    }

    @Override
    void drop(String url) {}
  },

  /** Needs a JDBC URL with a query string in QUARRY_TEST_POSTGRES. Each test gets a schema. */
  POSTGRES {
    @Override
    String create(Path folder) throws SQLException {
      String server = System.getenv("QUARRY_TEST_POSTGRES");
      assumeTrue(server != null, "QUARRY_TEST_POSTGRES is not set");
      String schema = "test_" + UUID.randomUUID().toString().replace('-', '_');
      execute(server, "CREATE SCHEMA " + schema);
      return server + "&currentSchema=" + schema;
    }

    @Override
    void drop(String url) throws SQLException {
      execute(url, "DROP SCHEMA " + url.substring(url.lastIndexOf('=') + 1) + " CASCADE");
    }
  };

  /** Returns the JDBC URL of an empty database. */
  abstract String create(Path folder) throws SQLException;

  abstract void drop(String url) throws SQLException;

  /** The URL at which a database keeps its tables with a row per object. */
  static String inventoryOf(String url) {
    return url.startsWith("jdbc:sqlite:") ? url + "-objects" : url;
  }

  /** For a story in which a mirror, and no damage, left the tables of {@link Evidence} so. */
  static void executeAsMirror(String url, String... statements) throws SQLException {
    execute(url, statements);
    try (Connection connection = DriverManager.getConnection(url)) {
      new Evidence(new Sql(connection, Dialects.of(url))).seal();
    }
  }

  /** Runs the statements in one transaction. */
  static void execute(String url, String... statements) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      for (String sql : statements) {
        statement.executeUpdate(sql);
      }
      connection.commit();
    }
  }
}
