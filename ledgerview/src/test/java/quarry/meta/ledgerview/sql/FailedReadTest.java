package quarry.meta.ledgerview.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import org.sqlite.SQLiteErrorCode;
import quarry.meta.ledgerview.sql.jdbc.DatabaseException;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/** A disk that fails reads may have lost nothing. */
@Tag("slow")
class FailedReadTest {
  /** Fails the first reads at one offset, in any file. */
  private static String failingReads(String offset, int failures) {
    return """
    #define _GNU_SOURCE
    #include <errno.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    ssize_t pread64(int fd, void *to, size_t bytes, off_t at) {
      static int reads;
      if (at == %s && bytes == 1024 && reads++ < %d) return errno = EIO, -1;
      return syscall(SYS_pread64, fd, to, bytes, at);
    }
    ssize_t pread(int fd, void *to, size_t bytes, off_t at) { return pread64(fd, to, bytes, at); }
    """
        .formatted(offset, failures);
  }

  /** Runs in a process of its own. */
  static final class Repair {
    private Repair() {}

    public static void main(String[] args) {
      try (WriterConnection writer = new WriterConnection(Dialects.of(args[0]))) {
        SQLException cause = new SQLException("", null, SQLiteErrorCode.SQLITE_CORRUPT.code);
        DatabaseException _ = writer.mended(new DatabaseException(writer.dialect(), cause));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void sqliteGivesUpNoRowOfAPeriod(int failures, @TempDir Path folder) throws Exception {
    String file = folder.resolve("views.db").toString();
    String root =
        "SELECT (rootpage - 1) * 1024 FROM sqlite_master WHERE name = 'ledgerview_period_rows'";
    try (WriterConnection writer = new WriterConnection(Dialects.of(file))) {
      writer.update(sql -> writer.claim(sql, "cluster"));
      writer.update(sql -> sql.update("INSERT INTO ledgerview_period_rows VALUES (1, 'b', '', 7)"));
      Files.writeString(
          folder.resolve("reads.c"),
          failingReads(writer.transact(sql -> texts(sql, root)).getFirst(), failures));
    }
    ProcessBuilder compile = new ProcessBuilder("sh", "-c", "cc -shared -fPIC -o reads.so reads.c");
    assumeTrue(run(compile, folder) == 0, "needs a C compiler");
    ProcessBuilder repair =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-Xmx128m",
            "-cp",
            System.getProperty("java.class.path"),
            Repair.class.getName(),
            file);
    repair.environment().put("LD_PRELOAD", folder.resolve("reads.so").toString());

    assertThat(run(repair, folder)).as(Files.readString(folder.resolve("output"))).isZero();
    try (WriterConnection writer = new WriterConnection(Dialects.of(file));
        Stream<Path> files = Files.list(folder)) {
      List<String> amounts =
          writer.transact(sql -> texts(sql, "SELECT byte_ms FROM ledgerview_period_rows"));
      assertThat(amounts).containsExactly("7");
      assertThat(files).noneMatch(path -> path.toString().matches(".*db-(draft|corrupt)-.*"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "periods, 5, true",
    "period_rows, 5, true",
    "period_owners, 5, true",
    "time_resets, 4, true",
    "periods_by_end, 5, false",
    "generations, 5, false"
  })
  void postgresReplacesOnlyWhatCanBeMadeAgain(String relation, int format, boolean stays) {
    String server = System.getenv("QUARRY_TEST_POSTGRES");
    assumeTrue(server != null, "QUARRY_TEST_POSTGRES is not set");
    String schema = "test_" + UUID.randomUUID().toString().replace('-', '_');
    String fileOf = "SELECT pg_relation_filepath('ledgerview_%s')".formatted(relation);
    try (WriterConnection admin =
        new WriterConnection(Dialects.of(server + "&currentSchema=public"))) {
      admin.update(sql -> sql.update("CREATE SCHEMA " + schema));
      try (var writer = new WriterConnection(Dialects.of(server + "&currentSchema=" + schema))) {
        writer.update(sql -> writer.claim(sql, "cluster"));
        writer.update(
            sql -> sql.unguarded().update("UPDATE ledgerview_meta SET format = " + format));
        String file = writer.transact(sql -> texts(sql, fileOf)).getFirst();
        SQLException failure =
            new PSQLException(
                new ServerErrorMessage("SERROR\0C58030\0Mblock 0 of " + file + "\0Rmdread\0"));
        writer.update(
            sql ->
                new PageRepair(sql).mendBookkeeping(new DatabaseException(sql.dialect(), failure)));

        assertThat(writer.transact(sql -> texts(sql, fileOf)).contains(file)).isEqualTo(stays);
      } finally {
        admin.update(sql -> sql.update("DROP SCHEMA " + schema + " CASCADE"));
      }
    }
  }

  private static int run(ProcessBuilder command, Path folder) throws Exception {
    return command
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("output").toFile())
        .start()
        .waitFor();
  }

  private static List<String> texts(Sql sql, String query) throws SQLException {
    return sql.query(query, row -> row.getString(1));
  }
}
