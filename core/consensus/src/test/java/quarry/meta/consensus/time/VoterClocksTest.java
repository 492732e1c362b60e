package quarry.meta.consensus.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.Clock;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Transport;
import quarry.meta.consensus.wire.Ack;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.RaftMessage;

/** The leader is "a", of three voters and one that is joining. */
class VoterClocksTest implements Clock {
  private static final long NOW = 1_800_000_000_000L;
  private static final long DAY = 86_400_000;

  private final VoterClocks clocks = new VoterClocks("a", this);
  private long monotonicMillis;
  private long wallMillis = NOW;

  VoterClocksTest() {
    Membership.Builder members = Membership.newBuilder();
    for (String id : new String[] {"a", "b", "c", "joining"}) {
      members.addMembers(Member.newBuilder().setId(id).setJoining(id.length() > 1));
    }
    clocks.setVoters(members.build());
  }

  @Test
  void onlyAMajorityThatAgreesOnAFarOtherTimeIsFitterToLead() {
    hear("b", NOW + DAY);
    assertThat(clocks.fitterToLead(1, _ -> true)).isEmpty();
    hear("c", NOW + DAY);
    assertThat(clocks.fitterToLead(1, _ -> true)).containsExactly("b", "c");

    wallMillis += DAY - 30_000;
    assertThat(clocks.fitterToLead(1, _ -> true)).isEmpty();
  }

  @Test
  void ofTwoClocksThatDisagreeOneThatRejectsItsCertificateIsWrong() {
    hear("b", NOW + DAY);

    assertThat(clocks.fitterToLead(1, millis -> millis > NOW)).containsExactly("b");
    assertThat(clocks.fitterToLead(1, _ -> false)).isEmpty();
  }

  /** The other's certificate may be as wrong by its own clock, and right by this one. */
  @Test
  void aLeadThatComesBackIsKeptForAMinuteInSpiteOfTheCertificate() {
    hear("b", NOW + DAY);
    assertThat(clocks.fitterToLead(1, millis -> millis > NOW)).containsExactly("b");

    assertThat(clocks.fitterToLead(3, millis -> millis > NOW)).isEmpty();

    monotonicMillis += 60_000;
    hear("b", NOW + DAY);
    assertThat(clocks.fitterToLead(3, millis -> millis > NOW)).containsExactly("b");
    assertThat(clocks.fitterToLead(3, millis -> millis > NOW)).containsExactly("b");
  }

  @Test
  void theLeaderKeepsItsOwnClockWhileItIsNearTheMedian() {
    hear("b", NOW - 900);
    hear("c", NOW - 950);
    assertThat(clocks.logMillis(0)).isEqualTo(NOW);

    wallMillis += 200;
    assertThat(clocks.logMillis(0)).isEqualTo(NOW - 900);
  }

  @Test
  void aJumpOfBothOfTheLeadersClocksHoldsTheTimeUntilOthersAreHeard() {
    hear("b", NOW);
    hear("c", NOW);
    assertThat(clocks.logMillis(0)).isEqualTo(NOW);
    wallMillis += DAY;
    monotonicMillis += DAY;

    assertThat(clocks.logMillis(NOW)).isEqualTo(NOW);
    hear("b", NOW + 50);
    assertThat(clocks.logMillis(NOW)).isEqualTo(NOW + 50);
  }

  @Test
  void aLogsFirstEntryAfterAPauseIsDatedByTheLastClockThatWasHeard() {
    hear("b", NOW);
    wallMillis += DAY;
    monotonicMillis += DAY;

    assertThat(clocks.logMillis(0)).isEqualTo(NOW);
    assertThat(clocks.majorityMillis()).isEmpty();
  }

  @Test
  void aLogsFirstEntryAfterAPauseIsNotDatedAheadOfTheLeader() {
    hear("b", NOW + DAY);
    wallMillis += 11_000;
    monotonicMillis += 11_000;

    assertThat(clocks.logMillis(0)).isEqualTo(NOW + 11_000);
  }

  @Test
  void aClockThatCreepsAheadIsDroppedThoughOnlyOneOtherIsLeft() {
    long last = 0;
    for (int second = 0; second <= 100; second++) {
      monotonicMillis = 1000L * second;
      wallMillis = NOW + 1500L * second;
      hear("b", NOW + 1000L * second);
      last = Math.max(last, clocks.logMillis(last));
    }

    assertThat(last).isEqualTo(NOW + 100_000);
    assertThat(clocks.majorityMillis()).isEmpty();
  }

  @Test
  void aLeaderWhoseOscillatorRunsFastDoesNotOutvoteTheOnlyOtherClock() {
    long last = 0;
    for (int second = 0; second <= 100; second++) {
      monotonicMillis = 1500L * second;
      wallMillis = NOW + 1500L * second;
      hear("b", NOW + 1000L * second);
      last = Math.max(last, clocks.logMillis(last));
    }

    assertThat(last).isEqualTo(NOW + 100_000);
  }

  @Test
  void theOnlyOtherClockStepsBackAndAnIdleLogGoesOnByTheLeaders() {
    hear("b", NOW);
    assertThat(clocks.logMillis(0)).isEqualTo(NOW);
    for (int second = 1; second <= 1000; second++) {
      // A monotonic clock that is a little slow must not lose sight of the right one.
      monotonicMillis = 990L * second;
      wallMillis = NOW + 1000L * second;
      hear("b", wallMillis - 60_000);
    }

    assertThat(clocks.logMillis(NOW)).isEqualTo(wallMillis);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 500", "true, 900", "false, 0", "false, 500", "false, 900"})
  void aWallClockThatStopsOrRunsSlowDoesNotStallTheLogThoughOnlyOneOtherIsLeft(
      boolean isLeaders, long millisPerSecond) {
    Follower b = new Follower();
    long last = 0;
    for (int second = 0; second <= 1000; second++) {
      long right = NOW + 1000L * second;
      long slow = NOW + millisPerSecond * second;
      monotonicMillis = 1000L * second;
      wallMillis = isLeaders ? slow : right;
      b.ack(isLeaders ? right : slow, monotonicMillis);
      last = Math.max(last, clocks.logMillis(last));
      assertThat(last).isBetween(right - 5000, right);
    }

    assertThat(last).isEqualTo(NOW + 1_000_000);
    assertThat(clocks.problem(last)).contains(isLeaders ? ": a reads" : ": b reads");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClockThatWasOnceSetRightLendsNothingToOneThatGoesAhead(boolean leaderSawIt) {
    Follower b = new Follower();
    b.ack(NOW + DAY, 0);
    monotonicMillis += leaderSawIt ? 2000 : 60_000;
    if (leaderSawIt) {
      b.ack(NOW, 0);
    }
    monotonicMillis += 2000;
    wallMillis += DAY;
    b.ack(NOW, 0);

    assertThat(clocks.logMillis(NOW)).isEqualTo(NOW);
  }

  /** To the leader, this is the same as its own oscillator running fast. */
  @Test
  void theOnlyOtherVotersSlowOscillatorIsFollowedAndThatIsSaid() {
    Follower b = new Follower();
    long last = 0;
    for (int second = 0; second <= 100; second++) {
      monotonicMillis = 1000L * second;
      wallMillis = NOW + monotonicMillis;
      b.ack(NOW + 500L * second, 500L * second);
      last = Math.max(last, clocks.logMillis(last));
    }

    assertThat(last).isEqualTo(NOW + 50_000);
    assertThat(clocks.problem(last)).contains("only two voters", "close late");
  }

  @Test
  void aNewLeaderPassesOverAClockThatIsFarBehindTheLastEntry() {
    hear("b", NOW - DAY);

    assertThat(clocks.logMillis(NOW - 600_000)).isEqualTo(NOW);
  }

  @Test
  void aJoiningMemberHasNoSay() {
    wallMillis += DAY;
    hear("joining", NOW + DAY);
    hear("b", NOW);

    assertThat(clocks.logMillis(NOW)).isEqualTo(NOW);
  }

  @Test
  void lateAcksAreToldFromClocksThatSteppedBack() {
    hear("b", NOW - 8000);
    hear("c", NOW - 8000);
    assertThat(clocks.mayBeLate(clocks.logMillis(NOW))).isTrue();

    clocks.onMessage(new Peer("b", "b"), ack().setWallMs(NOW - 8000).setWallLostMs(8000).build());
    assertThat(clocks.mayBeLate(clocks.logMillis(NOW))).isFalse();
  }

  @Test
  void onlyFreshReadingsOfAMajorityShowThatClocksAreBehind() {
    wallMillis -= 30_000;
    assertThat(clocks.mayBeLate(wallMillis)).isTrue();

    for (long delayMillis : new long[] {12_000, 10}) {
      PeerMessage.Builder pong = PeerMessage.newBuilder().setWallMs(wallMillis);
      pong.getPongBuilder().setPingNanos(nanos() - delayMillis * 1_000_000);
      clocks.onMessage(new Peer("b", "b"), pong.build());
      assertThat(clocks.mayBeLate(wallMillis)).isEqualTo(delayMillis > 10);
    }
  }

  /** Voter "b", which stamps its acks as a real one does. */
  private final class Follower implements Clock, Transport {
    private final Transport stamping = new VoterClocks("b", this).stamping(this);
    private long ownWallMillis;
    private long ownMonotonicMillis;

    void ack(long wall, long monotonic) {
      ownWallMillis = wall;
      ownMonotonicMillis = monotonic;
      stamping.send(new Peer("a", "a"), Lane.CONTROL, VoterClocksTest.ack().build());
    }

    @Override
    public void send(Peer to, Lane lane, PeerMessage message) {
      clocks.onMessage(new Peer("b", "b"), message);
    }

    @Override
    public long nanos() {
      return ownMonotonicMillis * 1_000_000;
    }

    @Override
    public long wallMillis() {
      return ownWallMillis;
    }
  }

  private void hear(String id, long millis) {
    clocks.onMessage(new Peer(id, id), ack().setWallMs(millis).build());
  }

  private static PeerMessage.Builder ack() {
    return PeerMessage.newBuilder()
        .setRaft(RaftMessage.newBuilder().setAck(Ack.getDefaultInstance()));
  }

  @Override
  public long nanos() {
    return monotonicMillis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return wallMillis;
  }
}
