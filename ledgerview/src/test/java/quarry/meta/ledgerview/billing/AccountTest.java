package quarry.meta.ledgerview.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AccountTest {
  /** Sizes and times of every magnitude, so that each sum crosses 64 bits in both directions. */
  @Test
  void sumsEqualPlainBigIntegersThroughOverflowsAndStorage() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      AccountPage page = new AccountPage();
      List<Long> sizes = new ArrayList<>();
      BigInteger owed = BigInteger.ZERO;
      long nowMs = 0;
      for (int step = 0; step < 100; step++) {
        long heldMs = random.nextLong(1L << random.nextInt(seed % 28 + 1));
        for (long size : sizes) {
          owed = owed.add(BigInteger.valueOf(size).multiply(BigInteger.valueOf(heldMs)));
        }
        nowMs += heldMs;
        Account account = page.accountOf("bucket", "CLASS");
        if (!sizes.isEmpty() && random.nextBoolean()) {
          account.add(nowMs, -1, -sizes.remove(random.nextInt(sizes.size())));
        } else {
          sizes.add(random.nextLong() >>> (1 + random.nextInt(seed % 40 + 1)));
          account.add(nowMs, 1, sizes.getLast());
        }
        ByteString stored = page.encode();
        page = new AccountPage();
        page.decode(stored);
        assertThat(page.accountOf("bucket", "CLASS").byteMs(nowMs))
            .as("seed %d", seed)
            .isEqualTo(owed);
      }
    }
  }

  @Test
  void itIsEmptyAgainAfterHoldingMoreThanALong() {
    Account account = new Account("CLASS", null);
    account.add(0, 1, Long.MAX_VALUE);
    account.add(0, 1, 1);
    account.add(5, -1, -Long.MAX_VALUE);
    account.add(5, -1, -1);
    account.restart();

    assertThat(account.isEmpty()).isTrue();
    assertThat(account.heldObjects(10)).isFalse();
  }
}
