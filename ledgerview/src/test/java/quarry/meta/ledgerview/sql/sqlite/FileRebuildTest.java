package quarry.meta.ledgerview.sql.sqlite;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;
import quarry.meta.ledgerview.sql.jdbc.Sql;

class FileRebuildTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDraftUndoesNoCommitThatItLacks(boolean isOvertaken, @TempDir Path folder) throws Exception {
    SqliteDialect dialect = new SqliteDialect(folder.resolve("views.db"));
    Path draft = folder.resolve("draft");
    try (DatabaseLink writer = dialect.connectWriter();
        DatabaseLink other = dialect.connectReader()) {
      writer.jdbc().setAutoCommit(true);
      Sql live = new Sql(writer.jdbc(), dialect);
      Sql reader = new Sql(other.jdbc(), dialect);
      live.update("CREATE TABLE t AS SELECT 'draft' AS origin, zeroblob(20000)");
      live.update("VACUUM INTO ?", draft.toString());
      long before = FileRebuild.versionOf(reader);
      live.update("UPDATE t SET origin = 'commit'");
      long version = isOvertaken ? before : FileRebuild.versionOf(reader);

      assertThat(FileRebuild.install(draft, live, reader, version)).isEqualTo(!isOvertaken);
      assertThat(reader.query("SELECT origin FROM t", row -> row.getString(1)))
          .containsExactly(isOvertaken ? "commit" : "draft");
      assertThat(live.update("DELETE FROM t")).isOne();
    }
  }
}
