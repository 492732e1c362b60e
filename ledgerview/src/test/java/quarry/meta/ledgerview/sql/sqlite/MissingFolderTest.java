package quarry.meta.ledgerview.sql.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.ledgerview.sql.jdbc.Dialect;

class MissingFolderTest {
  @Test
  void theErrorNamesTheFolderAndAWriterConnectsOnceItExists(@TempDir Path root)
      throws IOException, SQLException {
    Path folder = root.resolve("volume");
    Dialect dialect = new SqliteDialect(folder.resolve("views.db"));

    assertThatThrownBy(dialect::connectWriter).hasMessageContaining("its folder does not exist");
    assertThatThrownBy(dialect::connectReader).hasMessageContaining("its folder does not exist");
    assertThat(folder).doesNotExist();

    Files.createDirectory(folder);
    dialect.connectWriter().close();
    assertThat(folder.resolve("views.db")).exists();
  }
}
