package quarry.meta.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintStream;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetriesTest {
  private static final String OUTAGE = "Waiting for the bucket";

  private final PrintStream err = System.err;
  private final ByteArrayOutputStream log = new ByteArrayOutputStream();

  @BeforeEach
  void captureLog() {
    System.setErr(new PrintStream(log, true, UTF_8));
  }

  @AfterEach
  void restoreLog() {
    System.setErr(err);
  }

  @Test
  void anOutageIsLogged() throws IOException {
    AtomicBoolean down = new AtomicBoolean(true);
    String answer =
        Retries.within(
            Retries.FOREVER,
            () -> {
              if (down.getAndSet(false)) {
                throw new BucketException("refused", true, null);
              }
              return "stored";
            });
    assertThat(answer).isEqualTo("stored");
    assertThat(log.toString(UTF_8)).contains(OUTAGE);
  }

  @Test
  void anInterruptedRequestIsNotLoggedAsAnOutage() {
    assertThatThrownBy(
            () ->
                Retries.within(
                    Retries.FOREVER,
                    () -> {
                      Thread.currentThread().interrupt();
                      throw new BucketException("Thread was interrupted", true, null);
                    }))
        .isInstanceOf(InterruptedIOException.class);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(log.toString(UTF_8)).doesNotContain(OUTAGE);
  }
}
