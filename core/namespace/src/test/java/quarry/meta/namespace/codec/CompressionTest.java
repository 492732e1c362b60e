package quarry.meta.namespace.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CompressionTest {
  @Test
  void repetitiveBytesShrinkAndComeBack() {
    byte[] plain = repeating(1_000);
    ByteString packed = pack(plain);

    assertThat(packed.size()).isLessThan(plain.length / 2);
    assertThat(unpack(packed)).isEqualTo(plain);
  }

  @Test
  void bytesThatWouldGrowOrShrinkTooFarStayPlain() {
    for (byte[] plain : List.of(repeating(4_000), repeating(1))) {
      assertThat(pack(plain).toByteArray()).isEqualTo(plain);
      assertThat(unpack(pack(plain))).isEqualTo(plain);
    }
  }

  @Test
  void everyTruncationIsRefused() {
    ByteString packed = pack(repeating(1_000));
    for (int length = 0; length < packed.size(); length++) {
      ByteString cut = packed.substring(0, length);
      assertThatThrownBy(() -> unpack(cut)).isInstanceOf(MalformedException.class);
    }
  }

  private static byte[] unpack(ByteString packed) {
    return Compression.unpack(packed, plain -> plain.reader().raw(plain.reader().remaining()));
  }

  private static ByteString pack(byte[] plain) {
    return Compression.pack(new ByteWriter(plain.length).raw(plain));
  }

  /** 4,000 bytes that start as a plain payload does, and repeat with the given period. */
  private static byte[] repeating(int period) {
    byte[] bytes = new byte[4_000];
    new Random(1).nextBytes(bytes);
    bytes[0] = 1;
    for (int i = period; i < bytes.length; i++) {
      bytes[i] = bytes[i - period];
    }
    return bytes;
  }
}
