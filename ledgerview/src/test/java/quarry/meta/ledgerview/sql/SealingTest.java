package quarry.meta.ledgerview.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.ledgerview.sql.sqlite.SqliteDialect;

class SealingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO ledgerview_time_doubts VALUES (1, 2, 7) | to_ms FROM ledgerview_time_doubts WHERE doubt = 1
          INSERT INTO ledgerview_time_jumps VALUES (1, 2, 7)  | to_ms FROM ledgerview_time_jumps
          insert into ledgerview_former_logs VALUES ('7', 1)  | cluster_id FROM ledgerview_former_logs
          UPDATE ledgerview_meta SET cluster_id = '7'         | cluster_id FROM ledgerview_meta
          UPDATE ledgerview_meter SET closed_periods = 7      | closed_periods FROM ledgerview_meter
          """)
  void aWriterThatKnowsNothingOfEvidenceIsNotTakenForDamage(
      String write, String read, @TempDir Path folder) {
    SqliteDialect dialect = new SqliteDialect(folder.resolve("views.db"));
    try (Database database = new Database(dialect);
        WriterConnection writer = new WriterConnection(dialect)) {
      database.periods().progress("cluster");

      writer.update(sql -> sql.update(write));
      database.mendEvidence();

      List<String> cells =
          writer.transact(sql -> sql.query("SELECT " + read, row -> row.getString(1)));
      assertThat(cells).containsExactly("7");
    }
  }
}
