package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.request;

import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.wire.CloseSession;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** Who may use a session, and which one goes when there are too many. */
class WriteSessionsTest {
  private static final WriteLimits THREE_SESSIONS =
      new WriteLimits(100, 1 << 20, 1 << 20, 1, 3, 100, 100, Duration.ofSeconds(10), 9999);

  private final TestNode node = new TestNode(THREE_SESSIONS, 1 << 20);

  WriteSessionsTest() {
    node.write(Requests.createBucket());
  }

  /** With enough writes, the owner has moved from the journal into the session's own row. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1100})
  void anotherCredentialCannotVoidAWriteEvenUnderANewLeader(int writesBetween) {
    long session = open("ann");
    long other = open("bob");
    LongStream.rangeClosed(1, writesBetween).forEach(i -> write("bob", other, i));
    node.flushAndRestart();

    assertThat(write("bob", session, 1)).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(write("ann", session, 1)).isEqualTo(ErrorCode.OK);
    assertThat(node.stat("k").getEtag()).isEqualTo("ann");
    assertThat(write("bob", session, 1)).isEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  /** The disk is as it was before the first opening, so both leaders count from the same serial. */
  @ParameterizedTest
  @ValueSource(strings = {"", "ann"})
  void aSessionOfALostLogIsNobodysInTheNext(String sender) {
    node.flushAndRestart();
    int kept = node.log.size();
    long lost = open(sender);
    node.log.subList(kept, node.log.size()).clear();
    node.crashAndLead(0);
    long session = open(sender);

    assertThat(write(sender, lost, 1)).isEqualTo(ErrorCode.SESSION_EXPIRED);
    node.write(from(sender, close(lost)));
    assertThat(write(sender, session, 1)).isEqualTo(ErrorCode.OK);
    assertThat(node.stat("k").getEtag()).isEqualTo(sender);
  }

  @Test
  void anIdThatIsInUseIsNotDrawnAgain() {
    // Ids are the serial plus the draw, so the second draw gives the first id again.
    TestNode unlucky =
        new TestNode(THREE_SESSIONS, 1 << 20, LongStream.of(8, 7, 7).iterator()::nextLong);

    assertThat(unlucky.openSession()).isNotEqualTo(unlucky.openSession());
  }

  /** Without a sender, a session is opened as an older leader opens it for any. */
  @Test
  void aSessionThatAnOlderLeaderOpenedGoesToNoOtherCredential() {
    long annsSession = open("");
    node.flushAndRestart();

    assertThat(write("bob", annsSession, 1)).isEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void aNewLeaderEvictsTheLongestIdleAndNotTheOldest() {
    long[] ids = {open(""), open(""), open("")};
    write("", ids[1], 1);
    write("", ids[2], 1);
    write("", ids[0], 1);
    node.flushAndRestart();
    open("");

    assertThat(LongStream.of(ids).mapToObj(id -> write("", id, 2)))
        .containsExactly(ErrorCode.OK, ErrorCode.SESSION_EXPIRED, ErrorCode.OK);
  }

  @Test
  void aCredentialThatOpensTooManySessionsEvictsItsOwn() {
    long quiet = open("ann");
    long[] greedy = LongStream.range(0, 4).map(_ -> open("bob")).toArray();

    assertThat(write("ann", quiet, 1)).isEqualTo(ErrorCode.OK);
    assertThat(LongStream.of(greedy).filter(id -> write("bob", id, 1) == ErrorCode.OK))
        .containsExactly(greedy[2], greedy[3]);
  }

  @Test
  void aCredentialThatSettlesNothingEvictsItsOwn() {
    long quiet = open("ann");
    write("ann", quiet, 1);
    long greedy = open("bob");
    node.flushAndRestart();
    LongStream.rangeClosed(1, 100)
        .forEach(i -> node.write(from("bob", request(put("k", "bob"), greedy, i, 1))));

    assertThat(write("ann", quiet, 2)).isEqualTo(ErrorCode.OK);
    assertThat(write("bob", greedy, 101)).isEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void amongEqualSharesTheLongestIdleGoes() {
    long[] ids = {open("0"), open("1"), open("2"), open("3")};

    assertThat(IntStream.range(0, 4).filter(i -> write("" + i, ids[i], 1) == ErrorCode.OK))
        .containsExactly(1, 2, 3);
  }

  @Test
  void aWriteWhoseOwnEntryExpiresItsSessionIsRefused() {
    long session = open("ann");
    node.nanos += THREE_SESSIONS.sessionIdle().toNanos() + 1;

    assertThat(write("ann", session, 1)).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(node.namespace.totals().objects()).isZero();
  }

  @Test
  void onlyItsOwnerClosesASession() {
    long session = open("ann");

    node.write(from("bob", close(session)));
    assertThat(write("ann", session, 1)).isEqualTo(ErrorCode.OK);
    node.write(from("ann", close(session)));
    node.flushAndRestart();
    assertThat(write("ann", session, 2)).isEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  private long open(String sender) {
    Request open = from(sender, request(Requests.openSession()));
    return Requests.body(node.write(open), WriteResult.parser()).getSession();
  }

  private ErrorCode write(String sender, long session, long sequence) {
    return node.write(from(sender, request(put("k", sender), session, sequence, sequence)))
        .getError();
  }

  private static Request close(long session) {
    return request(
        Write.newBuilder().setCloseSession(CloseSession.newBuilder().setSession(session)));
  }

  private static Request from(String sender, Request request) {
    return request.toBuilder().setSender(sender).build();
  }
}
