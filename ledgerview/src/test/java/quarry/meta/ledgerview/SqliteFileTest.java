package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.meta.ledgerview.FakeCluster.Op.put;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.ledgerview.host.ChecksumAudit;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.Dialects;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;
import quarry.meta.ledgerview.view.View;

/** An SQLite file that is deleted, copied or replaced. */
class SqliteFileTest {
  private static final List<View> VIEWS = Rig.VIEWS.subList(0, 3);

  private final FakeCluster cluster = new FakeCluster("cluster", new Random(1));
  private final Path folder;
  private final Path file;
  private long nowMs;

  SqliteFileTest(@TempDir Path folder) {
    this.folder = folder;
    this.file = folder.resolve("views.db");
  }

  @ParameterizedTest
  @ValueSource(strings = {"views.db", "views.db-wal", "views.db-shm"})
  void aMirrorStopsWhenAFileIsDeletedAndDoesNotMakeItAgain(String name) throws IOException {
    try (MirrorProcess mirror = start()) {
      run(mirror);
      Files.delete(folder.resolve(name));
      cluster.writeRandom(1);
      for (var view : mirror.mirrors) {
        assertThatThrownBy(() -> view.poll(nowMs + 1000))
            .isInstanceOf(WrongDatabaseException.class)
            .hasMessageContaining(name + " was deleted or replaced");
      }
      assertThat(folder.resolve(name)).doesNotExist();
    }
  }

  @Test
  void aFileThatIsMovedWhileWritesFailIsNotMadeAgain() throws IOException {
    try (MirrorProcess mirror = start()) {
      run(mirror);
      mirror.hook =
          (_, _) -> {
            throw new SQLException("the disk is full");
          };
      run(mirror);
      Files.move(file, folder.resolve("moved.db"));
      mirror.hook = (_, _) -> {};

      assertThatThrownBy(() -> run(mirror))
          .hasMessageContaining("views.db was deleted or replaced");
      assertThat(file).doesNotExist();
    }
  }

  @Test
  void aFileThatIsMovedBeforeItCouldBeOpenedIsNotMadeAgain() throws IOException {
    Files.writeString(file, "x".repeat(4096));
    try (MirrorProcess mirror = start()) {
      run(mirror);
      assertThat(mirror.failures).isNotEmpty();
      Files.move(file, folder.resolve("moved.db"));

      assertThatThrownBy(() -> run(mirror)).hasMessageContaining("views.db was deleted or moved");
      assertThat(file).doesNotExist();
    }
  }

  @Test
  void aMirrorWritesThroughALinkAndWatchesTheLogBesideItsTarget() throws IOException {
    Path target = folder.resolve("target.db");
    Files.createSymbolicLink(file, target);
    try (MirrorProcess mirror = start()) {
      run(mirror);
      assertThat(mirror.failures).isEmpty();
      assertWholeAt(target, cluster.head());

      Files.delete(folder.resolve("target.db-wal"));
      assertThatThrownBy(() -> run(mirror)).hasMessageContaining("target.db-wal was deleted");
    }
  }

  @Test
  void aMirrorThatStopsCopiesNoPartOfALogThatAReaderHoldsBack() throws Exception {
    stopAndCopy(folder.resolve("unused.db"));
    try (Connection reader = DriverManager.getConnection("jdbc:sqlite:" + file);
        Statement statement = reader.createStatement()) {
      reader.setAutoCommit(false);
      try (MirrorProcess mirror = start()) {
        run(mirror);
        statement.executeQuery("SELECT * FROM view_progress").close();
        cluster.writeRandom(5);
        run(mirror);
      }
      reader.setAutoCommit(true);
      ResultSet log = statement.executeQuery("PRAGMA wal_checkpoint(NOOP)");
      assertThat(log.getLong("log")).isPositive();
      assertThat(log.getLong("checkpointed")).isZero();
    }
  }

  @Test
  void theMainFileIsLeftAloneWhileCommitsFailAndThenByTheStopAndByReaders() throws IOException {
    long size;
    long index;
    try (MirrorProcess mirror = start()) {
      run(mirror);
      size = Files.size(file);
      index = cluster.head();
      mirror.hook =
          (step, _) -> {
            if (step.equals("commit")) {
              throw new SQLException("the sync failed");
            }
          };
      run(mirror);
      run(mirror);

      assertThat(mirror.failures).hasSizeGreaterThan(1);
      assertThat(file).hasSize(size);
    }
    assertThat(file).as("after the stop").hasSize(size);
    assertWholeAt(file, index);
    assertThat(file).as("after a reader").hasSize(size);
  }

  @Test
  void aWriterWritesTheLogThatItFindsAgainBeforeItBuildsOnIt() throws Exception {
    Path wal = Path.of(file + "-wal");
    try (MirrorProcess mirror = start()) {
      run(mirror);
      byte[] found = Files.readAllBytes(wal);
      FileTime longAgo = FileTime.fromMillis(0);
      Files.setLastModifiedTime(wal, longAgo);

      try (DatabaseLink _ = Dialects.of(file.toString()).connectWriter()) {
        assertThat(Files.getLastModifiedTime(wal)).isGreaterThan(longAgo);
        assertThat(Files.readAllBytes(wal)).isNotEmpty().isEqualTo(found);
      }
    }
  }

  @Test
  void aFileThatIsMovedOverARunningMirrorsGetsNoneOfItsLog() throws Exception {
    Path copy = folder.resolve("copy.db");
    long copiedAt = stopAndCopy(copy);
    try (MirrorProcess mirror = start()) {
      run(mirror);
      Files.move(copy, file, StandardCopyOption.REPLACE_EXISTING);
      assertThatThrownBy(() -> run(mirror)).isInstanceOf(WrongDatabaseException.class);
    }
    assertWholeAt(file, copiedAt);
  }

  @Test
  void aStoppedMirrorsFileIsWholeAloneThoughAnotherProgramHasItOpen() throws Exception {
    stopAndCopy(folder.resolve("first.db"));
    try (Connection other = DriverManager.getConnection("jdbc:sqlite:" + file);
        Statement statement = other.createStatement()) {
      statement.executeQuery("SELECT * FROM view_progress").close();
      Path copy = folder.resolve("second.db");
      assertWholeAt(copy, stopAndCopy(copy));
    }
  }

  @Test
  void theLogOfAKilledMirrorOnAnOlderFileIsNoticed() throws Exception {
    for (int i = 0; i < 300; i++) {
      cluster.write(put("folder-" + i + "/k", 1));
    }
    Path old = folder.resolve("old.db");
    stopAndCopy(old);
    cluster.write(put("folder-100/k", 2));
    stopAndCopy(folder.resolve("unused.db"));
    try (MirrorProcess mirror = start()) {
      run(mirror);
      Files.copy(Path.of(file + "-wal"), Path.of(old + "-wal"));
    }
    assertThatThrownBy(() -> assertWholeAt(old, cluster.head())).hasMessageContaining("checksum");
  }

  @Test
  void aDamagedInventoryFileHidesNoDamageOfTheTotalsAndStopsNoBill() throws Exception {
    stopAndCopy(folder.resolve("unused.db"));
    Files.writeString(folder.resolve("views.db-objects"), "x".repeat(4096));
    Engine.execute("jdbc:sqlite:" + file, "UPDATE ledgerview_rows_bucket_usage SET bytes = 7");
    try (Database database = new Database(Dialects.of(file.toString()))) {
      new ChecksumAudit(database, VIEWS).check(VIEWS.getFirst());
      try (DatabaseSnapshot snapshot = database.read()) {
        assertThat(snapshot.isVouchedFor("bucket_usage")).isFalse();
        assertThat(snapshot.isVouchedFor("prefix_usage")).isTrue();
        assertThat(snapshot.periods().between(0, Long.MAX_VALUE)).isEmpty();
        assertThatThrownBy(snapshot::states).hasMessageContaining("views.db-objects");
        assertThatThrownBy(() -> snapshot.published("objects"))
            .hasMessageContaining("views.db-objects");
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/sqlite-log-trusted-after-failed-sync.md",
      withExceptions = AssertionError.class)
  void theMainFileIsLeftAloneAfterAFailureByAProgramThatMayWriteIt() throws Exception {
    try (MirrorProcess mirror = start()) {
      run(mirror);
      mirror.hook =
          (_, _) -> {
            throw new SQLException("the sync failed");
          };
      run(mirror);
    }
    long size = Files.size(file);
    Engine.execute("jdbc:sqlite:" + file, "SELECT count(*) FROM view_progress");

    assertThat(file).hasSize(size);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/mirror-waits-for-no-need.md",
      withExceptions = AssertionError.class)
  void aMirrorThatIsPausedInACommitHoldsUpNoStandby() throws Exception {
    stopAndCopy(folder.resolve("unused.db"));
    try (DatabaseLink paused = Dialects.of(file.toString()).connectWriter();
        Statement statement = paused.jdbc().createStatement();
        MirrorProcess standby = start()) {
      statement.executeUpdate("UPDATE ledgerview_generations SET problem = NULL");
      for (int step = 0; step < 100 && standby.failures.isEmpty(); step++) {
        nowMs += 10;
        standby.mirrors.getFirst().poll(nowMs);
      }

      assertThat(standby.failures).isEmpty();
    }
  }

  private long stopAndCopy(Path copy) throws IOException {
    try (MirrorProcess mirror = start()) {
      run(mirror);
    }
    Files.copy(file, copy);
    return cluster.head();
  }

  private void assertWholeAt(Path database, long index) {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(Dialects.of(database.toString()))) {
      for (View view : VIEWS) {
        assertThat(snapshot.published(view.table().name()).index()).isEqualTo(index);
        assertThat(Replay.lines(snapshot.rows(view.table())))
            .isEqualTo(
                Replay.rows(
                    view.table().name(), view.definition(), cluster.objectsAt(index).values()));
      }
    }
  }

  private MirrorProcess start() {
    cluster.write(put("top", cluster.head()));
    return new MirrorProcess(file.toString(), cluster, VIEWS);
  }

  private void run(MirrorProcess mirror) {
    for (int step = 0; step < 100; step++) {
      nowMs += 10;
      mirror.mirrors.forEach(view -> view.poll(nowMs));
    }
  }
}
