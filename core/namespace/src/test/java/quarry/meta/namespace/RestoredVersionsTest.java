package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.wire.ObjectRecord;

class RestoredVersionsTest {
  private static final long LOADED_VERSION = 7;

  private final TestNode node = new TestNode(WriteLimits.DEFAULT, 1 << 20);

  @Test
  void twoRestoresOfOneBackupGiveOutDifferentVersions() {
    long first = restoreAndPut();
    long second = restoreAndPut();

    assertThat(Math.abs(first - second)).isGreaterThan(1L << 32);
    assertThat(Math.min(first, second)).isGreaterThan(LOADED_VERSION + (1L << 40));
  }

  @Test
  void aLaterLeaderDoesNotSkipThatFarAgain() {
    long first = restoreAndPut();
    node.flushAndRestart();
    assertThat(put()).isEqualTo(first + 1);
  }

  @Test
  void aClusterThatWasNotRestoredCountsFromOne() {
    node.write(Requests.createBucket());
    assertThat(put()).as("the bucket's id is the first number").isEqualTo(2);
  }

  @Test
  void afterAReturnToOldDisksVersionsLieAboveAllOfTheLostLog() {
    int kept = imageTheDisk();
    node.wallMillis += 60_000;
    node.crashAndLead(0);
    put();
    long lost = put();

    node.wallMillis += 1;
    assertThat(putOnImage(kept)).isGreaterThan(lost);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 30, 365_000})
  void twoReturnsToOneImageDifferWhateverTheClocksSay(long daysLater) {
    int kept = imageTheDisk();
    node.wallMillis += Duration.ofDays(daysLater).toMillis();

    long first = putOnImage(kept);
    long second = putOnImage(kept);

    assertThat(Math.abs(first - second)).isGreaterThan(1L << 20);
    assertThat(Math.max(first, second)).isLessThan(1L << 42);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionsDifferThoughTheClocksWentBackWithTheDisks(boolean firstTermLogsNothing) {
    int kept = imageTheDisk();
    node.wallMillis += 7000;
    node.drawFirstVersion(1_000_000);
    long lost = putOnImage(kept);

    node.drawFirstVersion(3_000_000);
    node.log.subList(kept, node.log.size()).clear();
    node.crashAndLead(0);
    if (firstTermLogsNothing) {
      node.leadAgain();
    }

    assertThat(put()).isEqualTo(lost + 2_000_000);
  }

  @Test
  void aProcessSkipsItsOwnGapOnlyOnce() {
    int kept = imageTheDisk();
    node.drawFirstVersion(1_000_000);
    long first = putOnImage(kept);
    node.leadAgain();

    assertThat(put()).isEqualTo(first + 1);
  }

  /** Returns how many entries the image holds. */
  private int imageTheDisk() {
    node.write(Requests.createBucket());
    node.flushAndRestart();
    return node.log.size();
  }

  private long putOnImage(int entries) {
    node.log.subList(entries, node.log.size()).clear();
    node.crashAndLead(0);
    return put();
  }

  private long restoreAndPut() {
    var old = ObjectRecord.newBuilder().setKey(Requests.utf8("old")).setVersion(LOADED_VERSION);
    node.restore(loader -> loader.add(Requests.utf8("other"), old.build()));
    node.write(Requests.createBucket());
    return put();
  }

  private long put() {
    node.write(Requests.put("key", "etag"));
    return node.stat("key").getVersion();
  }
}
