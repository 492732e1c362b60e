package quarry.meta.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An archiver stops with a base written but not listed, and the base's pin is then lost. */
class FinishedBaseTest extends ArchiveFixture {
  private long index;
  private byte[] whole = {};

  @BeforeEach
  void leaveABaseThatCannotBeRead() throws IOException {
    List<Runnable> copies = new ArrayList<>();
    index = cluster.index();
    // Or else a replay from the first entry would make up for the base.
    cluster.trimmedThrough = index;
    try (Archiver archiver = archiver(ArchiveOptions.UNCHANGED, copies::add)) {
      catchUp(archiver);
      copies.forEach(Runnable::run);
    }
    cluster.churn(5);
    cluster.pinsFrom = index + 1;
    whole = Files.readAllBytes(base());
    // Every read of a folder fails.
    Files.delete(base());
    Files.createDirectory(base());
  }

  @Test
  void oneFailedReadDoesNotCostItsMoments() throws IOException {
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      assertThat(base()).exists();
      Files.delete(base());
      Files.write(base(), whole);

      assertThat(afterSomeTries(archiver).bases().getFirst().index()).isEqualTo(index);
    }
  }

  @Test
  void oneThatNeverReadsIsReplaced() throws IOException {
    try (Archiver archiver = archiver()) {
      assertThat(afterSomeTries(archiver).bases().getFirst().index()).isGreaterThan(index);
    }
  }

  private Archive afterSomeTries(Archiver archiver) throws IOException {
    for (int i = 0; i < 10; i++) {
      catchUp(archiver);
      cluster.nowMs += 600_000;
    }
    return catchUp(archiver);
  }

  private Path base() {
    return new ArchiveFolder(folder()).nextBase();
  }
}
