package quarry.meta.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.SummaryPage;

/** The positions of snapshots and streams, and what becomes of a snapshot whose node fails. */
class SnapshotTest {
  private static final long PINNED = 9;
  private static final long WRITTEN = 20;

  private final StubNode node = new StubNode(1);
  private final QuarryClient client =
      QuarryClient.builder(List.of(node.address())).timeout(Duration.ofMinutes(1)).build();
  private final AtomicLong pins = new AtomicLong();

  private Reply answer(Request request) {
    if (request.hasOpenPin()) {
      return Replies.ok(PINNED, Pin.newBuilder().setPinId(pins.incrementAndGet()).build());
    }
    return Replies.ok(request.hasWrite() ? WRITTEN : PINNED);
  }

  @BeforeEach
  void script() {
    node.script = this::answer;
  }

  @AfterEach
  void close() {
    client.close();
    node.close();
  }

  @Test
  void aPageOfAResumedSnapshotCountsAsSeenButItsTokenDoesNot() {
    Session worker = client.newSession();
    Snapshot resumed = worker.resumeSnapshot(client.snapshot().token());
    assertThat(worker.index()).isZero();

    resumed.listBuckets("");

    assertThat(worker.index()).isEqualTo(PINNED);
  }

  @Test
  void aWriteThroughASnapshotMovesItsSessionAndNotTheSnapshot() {
    Snapshot snapshot = client.snapshot();

    snapshot.uploads().abort(new Upload("bucket", "key", 1));

    assertThat(snapshot.listBuckets("")).isEmpty();
    assertThat(snapshot.index()).isEqualTo(PINNED);
    assertThat(client.index()).isEqualTo(WRITTEN);
  }

  @Test
  void aSnapshotIsLostOnceItsNodeHasNotServedItForItsLease() {
    String token = client.snapshot().token();
    Snapshot brief = client.withTimeout(Duration.ofSeconds(3)).snapshot(1, Duration.ofMillis(100));
    Snapshot resumed = client.withTimeout(Duration.ofMillis(200)).resumeSnapshot(token);
    node.close();

    assertThatThrownBy(() -> brief.listBuckets(""))
        .isInstanceOfSatisfying(
            QuarryException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.PIN_LOST));
    assertThatThrownBy(() -> resumed.listBuckets("")).isInstanceOf(UnavailableException.class);
    assertThatNoException().isThrownBy(brief::close);
  }

  @Test
  void soIsOneThatWasResumedFromItsToken() {
    String token = client.snapshot(1, Duration.ofMillis(100)).token();
    Snapshot resumed = client.withTimeout(Duration.ofMillis(500)).resumeSnapshot(token);
    node.close();

    assertThatThrownBy(() -> resumed.listBuckets(""))
        .isInstanceOfSatisfying(
            QuarryException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.PIN_LOST));
  }

  @Test
  void anAnswerRenewsTheLease() {
    long second = Duration.ofSeconds(1).toNanos();
    PinLease lease = new PinLease(Duration.ofSeconds(5));
    assertThat(lease.onUnanswered(100 * second, 104 * second)).isFalse();
    lease.onAnswered();
    assertThat(lease.onUnanswered(105 * second, 109 * second)).isFalse();
    assertThat(lease.onUnanswered(110 * second, 111 * second)).isTrue();
  }

  @Test
  void twoFailuresFarApartDoNotEndASnapshotThatOthersMayHaveRenewed() throws Exception {
    Snapshot shared = client.withoutRetries().snapshot(1, Duration.ofSeconds(5));
    Snapshot own = client.withoutRetries().snapshot(1, Duration.ofSeconds(5));
    assertThat(shared.token()).isNotEmpty();
    node.script = request -> Replies.error(ErrorCode.UNAVAILABLE, "no leader");
    assertThatThrownBy(() -> shared.listBuckets("")).isInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> own.listBuckets("")).isInstanceOf(UnavailableException.class);

    Thread.sleep(5100);

    assertThatThrownBy(() -> shared.listBuckets("")).isInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> own.listBuckets(""))
        .isInstanceOfSatisfying(
            QuarryException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.PIN_LOST));
  }

  @Test
  void aSharedSnapshotEndsHoweverSeldomItsCallsFail() {
    long hour = Duration.ofHours(1).toNanos();
    PinLease lease = new PinLease(Duration.ofSeconds(5));
    lease.onShared();
    for (int call = 0; call < 4; call++) {
      assertThat(lease.onUnanswered(call * hour, call * hour + 1)).isFalse();
    }
    assertThat(lease.onUnanswered(4 * hour, 4 * hour + 1)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"PIN_LOST", "UNAVAILABLE"})
  void aSummaryThatLosesItsOwnPinStartsAgain(ErrorCode loss) {
    node.script =
        request -> {
          long pin = request.getSummarize().getPinId();
          if (!request.hasSummarize() || pin > 1) {
            return answer(request);
          }
          return pin == 1
              ? Replies.error(loss, "restarting")
              : Replies.ok(PINNED, SummaryPage.newBuilder().setContinuationToken("more").build());
        };
    client.listBuckets("");

    Summary summary = client.withTimeout(Duration.ofSeconds(3)).summarize("bucket", "");

    assertThat(summary.index()).isEqualTo(PINNED);
    assertThat(pins).hasValue(2);
  }

  @Test
  void aStreamHasNoLagOnlyOnceAReadHasShownThat() {
    ChangeStream stream = client.changesAfter(new Cursor(StubNode.CLUSTER, 7));
    assertThat(stream.lag()).isPositive();

    node.script = request -> changesUpTo(20);
    stream.next(Duration.ZERO);
    assertThat(stream.withObjectModel().lag()).isEqualTo(10);

    node.script = request -> changesUpTo(30);
    stream.next(Duration.ZERO);
    assertThat(stream.withObjectModel().lag()).isZero();
  }

  @Test
  void theLongestTimeoutAllowsALongWaitForChanges() {
    node.script = request -> changesUpTo(30);
    Session patient = client.withTimeout(Duration.ofDays(365));

    assertThat(patient.changesAfter(new Cursor(StubNode.CLUSTER, 7)).next(Duration.ofDays(2)))
        .isEmpty();
  }

  private static Reply changesUpTo(long index) {
    LogCursor.Builder end = LogCursor.newBuilder().setIndex(index);
    return Replies.ok(30, ChangePage.newBuilder().setLastIndex(index).setCursor(end).build());
  }
}
