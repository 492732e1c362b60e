package quarry.meta.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;

class HashChainTest {
  @Test
  void aLargePayloadHasTheHashOfItsBytesTakenWhole() {
    Hasher64 hasher = Hashing.xxh3_64();
    for (int length : new int[] {512 << 10, (512 << 10) + 1, 1 << 20, 3_000_001}) {
      byte[] payload = new byte[length];
      new Random(length).nextBytes(payload);
      Position start = Position.getDefaultInstance();

      Entry entry = HashChain.next(start, 1, Entry.Kind.DATA, ByteString.copyFrom(payload));

      long place = hasher.hashLongLongLongToLong(0, 0, 1);
      assertThat(entry.getHash())
          .isEqualTo(
              hasher.hashLongLongLongToLong(
                  place, Entry.Kind.DATA_VALUE, hasher.hashBytesToLong(payload)));
    }
  }
}
