package quarry.meta.ledgerview.sql;

import java.util.regex.Pattern;
import quarry.meta.files.LocalPaths;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.sql.postgres.PostgresDialect;
import quarry.meta.ledgerview.sql.sqlite.SqliteDialect;

/** Chooses the dialect for the database that a user names. */
public final class Dialects {
  /** Another program's form of address. Taken for a path, it would be printed with its password. */
  private static final Pattern ADDRESS =
      Pattern.compile("(?i)^jdbc:|://|(password|pwd)\\s*=|^[^/]*:.*@");

  private Dialects() {}

  /** SQLite for a path or a {@code jdbc:sqlite:} URL, and PostgreSQL for its JDBC URL. */
  public static Dialect of(String location) {
    if (location.startsWith("jdbc:postgresql:")) {
      return new PostgresDialect(location);
    }
    String path = location.replaceFirst("^jdbc:sqlite:", "");
    if (path.isEmpty() || ADDRESS.matcher(path).find()) {
      throw new IllegalArgumentException(
          "the database must be a file's path or a URL like jdbc:postgresql://HOST/NAME");
    }
    return new SqliteDialect(LocalPaths.parse(path));
  }
}
