package quarry.meta.acceptance;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import quarry.meta.launcher.LocalCluster;

/** Reads a local cluster's {@code bucket_usage}. */
final class UsageRows {
  private UsageRows() {}

  /** Returns the objects and the bytes of a bucket with one class, or "no row". */
  static String of(LocalCluster cluster, String bucket) throws SQLException {
    String url = "jdbc:sqlite:" + requireNonNull(cluster.describe().ledgerview()).database();
    String query =
        "SELECT objects || ' ' || bytes FROM bucket_usage WHERE bucket = '" + bucket + "'";
    try (Connection database = DriverManager.getConnection(url);
        ResultSet row = database.createStatement().executeQuery(query)) {
      return row.next() ? row.getString(1) : "no row";
    }
  }
}
