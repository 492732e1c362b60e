package quarry.meta.ledgerview.cli;

import picocli.CommandLine.Option;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.Dialect;

/** Names the database. */
final class DatabaseOption {
  @Option(
      names = "--database",
      paramLabel = "PATH_OR_URL",
      defaultValue = "${env:QUARRY_LEDGERVIEW_DATABASE:-ledgerview.db}",
      description =
          "An SQLite file, or jdbc:postgresql://HOST/NAME?user=USER. Default: the variable"
              + " QUARRY_LEDGERVIEW_DATABASE, or else ledgerview.db.")
  private String location;

  Dialect dialect() {
    return Dialect.of(location);
  }

  DatabaseSnapshot snapshot() {
    return DatabaseSnapshot.open(dialect());
  }
}
