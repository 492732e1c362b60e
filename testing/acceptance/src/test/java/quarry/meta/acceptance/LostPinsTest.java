package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.backup.BackupSource;
import quarry.meta.backup.LiveCopies;
import quarry.meta.backup.PinnedSource;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;

@Tag("slow")
class LostPinsTest implements LiveCopies.Observer {
  private static final String IP = "127.0.0.11";

  private static final class Failing implements LiveCopies.WhilePinned {
    private final ErrorCode code;
    private final int failures;
    private final boolean advances;
    private int reads;
    private int forgotten;

    Failing(ErrorCode code, int failures, boolean advances) {
      this.code = code;
      this.failures = failures;
      this.advances = advances;
    }

    @Override
    public void read(BackupSource copy, PinnedSource pin) {
      if (reads++ < failures) {
        throw QuarryException.of(Replies.error(code, "scripted"));
      }
    }

    @Override
    public long progress() {
      return advances ? reads : 0;
    }

    @Override
    public void forget() {
      forgotten++;
    }
  }

  @Test
  void aCopyOutlastsLostPinsForAsLongAsItAdvances(@TempDir Path dir) throws IOException {
    try (NamedCluster cluster = new NamedCluster(dir, IP)) {
      cluster.start("voter-1", IP);
      cluster.awaitReady(IP);
      try (QuarryClient client = cluster.client(cluster.at(IP))) {
        LiveCopies copies = new LiveCopies(client, this);
        Path file = dir.resolve("copy");

        Failing advancing = new Failing(ErrorCode.PIN_LOST, 14, true);
        copies.once(file, advancing, BackupSource::index);
        assertThat(advancing.forgotten).isZero();

        Failing stuck = new Failing(ErrorCode.PIN_LOST, 14, false);
        assertThatThrownBy(() -> copies.once(file, stuck, BackupSource::index))
            .hasMessageContaining("scripted");

        Failing onAnotherBranch = new Failing(ErrorCode.CURSOR_AHEAD, 1, true);
        copies.once(file, onAnotherBranch, BackupSource::index);
        assertThat(onAnotherBranch.forgotten).isOne();
      }
    }
  }

  @Override
  public void onProgress(double fraction, long rows) {}

  @Override
  public void onNotice(String notice) {}
}
