package quarry.meta.ledgerview.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.ledgerview.sql.periods.AdoptionTable;
import quarry.meta.ledgerview.sql.sqlite.SqliteDialect;
import quarry.meta.ledgerview.upgrade.LostEvidence;

class LostEvidenceTest {
  @Test
  void aLostAdoptionMayBeAsLateAsTheMeterThoughTheDatabasesClockIsSlow(@TempDir Path folder) {
    long meterMs = Instant.parse("2100-01-01T00:00:00Z").toEpochMilli();
    SqliteDialect dialect = new SqliteDialect(folder.resolve("views.db"));
    try (Database database = new Database(dialect);
        WriterConnection writer = new WriterConnection(dialect)) {
      database.periods().progress("cluster");
      writer.update(sql -> sql.update("UPDATE ledgerview_meter SET time_ms = ?", meterMs));

      writer.update(sql -> LostEvidence.standIn(sql, "ledgerview_adoptions"));

      long servedSinceMs = writer.transact(sql -> new AdoptionTable(sql).servedSinceMs());
      assertThat(servedSinceMs).isEqualTo(meterMs);
    }
  }
}
