package quarry.meta.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatientReadTest {
  private int errorsLeft = Integer.MAX_VALUE;

  @Test
  void aBadSectorCostsOnePageWhichDoesNotLookTorn() throws IOException {
    PatientRead read = PatientRead.of(this::read, 10_000, Duration.ZERO);
    byte[] expected = new byte[10_000];
    Arrays.fill(expected, 4096, 8192, (byte) -1);
    assertThat(read).isEqualTo(new PatientRead(ByteBuffer.wrap(expected), List.of(4096)));
  }

  @Test
  void anErrorThatPassesCostsNothing() throws IOException {
    errorsLeft = 3;
    assertThat(PatientRead.of(this::read, 10_000, Duration.ZERO))
        .isEqualTo(new PatientRead(ByteBuffer.allocate(10_000), List.of()));
  }

  private ByteBuffer read(int offset, int length) throws IOException {
    if (offset <= 5000 && 5000 < offset + length && errorsLeft-- > 0) {
      throw new IOException("Input/output error");
    }
    return ByteBuffer.allocate(length);
  }
}
