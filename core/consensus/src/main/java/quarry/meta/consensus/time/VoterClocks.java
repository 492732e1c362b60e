package quarry.meta.consensus.time;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Clock;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Transport;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.consensus.wire.CarriedReference;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.protocol.ClockReference;
import quarry.meta.protocol.ClockWitness;
import quarry.meta.protocol.TimeStep;

/**
 * The voters' wall clocks as the leader hears them, and the time that follows for the log. No one
 * clock decides it, not even the leader's, unless there is only one voter.
 *
 * <p>Each ack carries its sender's clock. So a leader that has committed anything has heard a
 * majority, and a late ack can only make a clock seem behind, which holds the log's time and never
 * advances it. Pongs tell such a delay from a clock that is behind, and spread the leader's {@link
 * ClockReference} among the voters. Safe on any thread.
 */
public final class VoterClocks {
  /** The leader uses its own clock while it is this near the others: it has no network jitter. */
  private static final long NEAR_MILLIS = 1000;

  /** Clocks further apart than this disagree. A pause or a slow link stays below it. */
  private static final long TOLERANCE_MILLIS = TimeStep.TOLERANCE_MS;

  /** A leader's clock judges certificates, so it may not be further off than this. */
  private static final long UNFIT_MILLIS = 60_000;

  /** The monotonic clock is one voter's too, so nothing is carried further on it than this. */
  private static final long MAX_AGE_NANOS = SECONDS.toNanos(10);

  /** Two voters can each find their certificate valid only by the other's clock, and take turns. */
  private static final long STAY_NANOS = SECONDS.toNanos(60);

  private record Reading(long wallMillis, long lostMillis, long heardAt) {}

  private final String self;
  private final Clock clock;
  private final LostTime lostTime;
  private final OwnClockSteps ownSteps;
  private final Map<String, Reading> readings = new TreeMap<>();
  private final TimedReadings timed = new TimedReadings();
  private final References references;
  private final Silence silence;
  private Set<String> others = Set.of();

  /**
   * The last time that was agreed or won a dispute as the later, carried forward on the monotonic
   * clock.
   */
  private long expectedMillis;

  private long expectedAt;

  /** Whether the later of two clocks was winning, when the time was last known. */
  private boolean wasLaterWinning;

  private @Nullable Runnable onTimeKnown;

  /** The clock in the last ack that had one, however old. */
  private long lastHeardMillis = Long.MAX_VALUE;

  /** When a follower with no timed reading last reported that its clock had stepped back. */
  private long stepBackHeardAt;

  /** When this voter last gave way because of its certificate. The term is 0 if it never has. */
  private long gaveWayInTerm;

  private long gaveWayAt;

  public VoterClocks(String self, Clock clock) {
    this.self = self;
    this.clock = clock;
    this.lostTime = new LostTime(clock, MAX_AGE_NANOS);
    this.ownSteps = new OwnClockSteps(clock);
    this.references = new References(ownSteps);
    this.silence = new Silence(clock);
    this.expectedAt = clock.nanos();
    this.stepBackHeardAt = expectedAt - MAX_AGE_NANOS;
  }

  /** Returns a transport that adds this voter's clock to its acks and pongs. */
  public Transport stamping(Transport transport) {
    return new Transport() {
      @Override
      public void send(Peer to, Lane lane, PeerMessage message) {
        boolean isAnswer = message.getRaft().hasAck() || message.hasPong();
        transport.send(to, lane, isAnswer ? stamped(message) : message);
      }

      @Override
      public int requiredLevel() {
        return transport.requiredLevel();
      }
    };
  }

  private synchronized PeerMessage stamped(PeerMessage answer) {
    PeerMessage.Builder stamped =
        answer.toBuilder().setWallMs(ownSteps.read()).setWallLostMs(lostTime.ownMillis());
    CarriedReference carried = answer.hasPong() ? references.carriedTo(clock.nanos()) : null;
    if (carried != null) {
      stamped.setClockReference(carried);
    }
    return stamped.build();
  }

  /** The newest that this voter has made as leader, or heard of from any other. */
  public synchronized @Nullable ClockReference reference() {
    return references.newest();
  }

  public synchronized void setReference(ClockReference committed) {
    references.add(committed);
  }

  /** The voters that are up and have a reference, including this one. */
  public synchronized List<ClockWitness> witnesses() {
    return references.witnesses(others, clock.nanos());
  }

  /**
   * False after a {@link Silence}, until the other clocks have been read again.
   *
   * @param onKnown then runs once, unless a later call replaces it
   */
  public synchronized boolean knowsTime(Runnable onKnown) {
    if (others.isEmpty() || !silence.hidesTime()) {
      return true;
    }
    onTimeKnown = onKnown;
    return false;
  }

  public synchronized void setVoters(Membership membership) {
    others =
        Memberships.voters(membership).stream()
            .map(Member::getId)
            .filter(id -> !id.equals(self))
            .collect(Collectors.toSet());
    readings.keySet().retainAll(others);
    timed.setOthers(others);
  }

  public void onMessage(Peer from, PeerMessage message) {
    Runnable waiting = null;
    synchronized (this) {
      boolean isKnownAgain = silence.hear(from.id(), message, others.size() + 1);
      read(from, message);
      if (isKnownAgain) {
        forgetWhatWasCarriedThroughSilence();
        waiting = onTimeKnown;
        onTimeKnown = null;
      }
    }
    if (waiting != null) {
      waiting.run();
    }
  }

  /** A leap of this machine's clocks would otherwise vouch for itself. */
  private void forgetWhatWasCarriedThroughSilence() {
    readings.values().removeIf(reading -> reading.heardAt - silence.endedAt() < 0);
    if (!wasLaterWinning && !readings.isEmpty()) {
      carryExpectedTime();
      long earliest = Collections.min(clocksByVoter(clock.wallMillis()).values());
      expectedMillis = Math.max(earliest, expectedMillis - silence.lengthMillis());
    }
  }

  private void read(Peer from, PeerMessage message) {
    if (message.hasPong()) {
      onPong(from.id(), message);
    } else if (message.getRaft().hasAck() && others.contains(from.id())) {
      long wall = message.getWallMs();
      long now = clock.nanos();
      Reading before = readings.put(from.id(), new Reading(wall, message.getWallLostMs(), now));
      if (before != null
          && message.getWallLostMs() - before.lostMillis > NEAR_MILLIS
          && !timed.has(from.id(), now)) {
        stepBackHeardAt = now;
      }
      lastHeardMillis = wall;
      // Keeps the expected time current while nobody writes.
      if (now - expectedAt > SECONDS.toNanos(1)) {
        logMillis(0);
      }
    }
  }

  private void onPong(String from, PeerMessage message) {
    long askedAt = message.getPong().getPingNanos();
    long now = clock.nanos();
    if (!message.hasWallMs() || !TimedReadings.isRecent(askedAt, now)) {
      return;
    }
    if (others.contains(from)) {
      timed.add(from, message.getWallMs(), askedAt, now);
    }
    references.hear(from, message.getClockReference(), askedAt + (now - askedAt) / 2);
  }

  /** Returns the time for a new entry. The caller keeps it from falling below the last one's. */
  public synchronized long logMillis(long lastMillis) {
    carryExpectedTime();
    long own = ownSteps.read();
    Map<String, Long> byVoter = clocksByVoter(own);
    long[] clocks = byVoter.values().stream().mapToLong(Long::longValue).sorted().toArray();
    if (clocks.length == 1) {
      if (others.isEmpty()) {
        return own;
      }
      // A new or restored log has no time to hold. Neither clock alone can put this one ahead.
      return lastMillis == 0 ? Math.min(own, lastHeardMillis) : lastMillis;
    }
    long earliestMadeUp = earliestMadeUp(byVoter, clocks[clocks.length / 2]);
    boolean isDisputed = clocks.length == 2 && !agree(clocks[0], clocks[1]);
    boolean laterWins = isDisputed && laterWins(clocks[0], clocks[1], lastMillis);
    if (laterWins != wasLaterWinning && !silence.hidesTime()) {
      wasLaterWinning = laterWins;
    }
    if (isDisputed) {
      return laterWins ? clocks[1] : earliestMadeUp;
    }
    long median = clocks[(clocks.length - 1) / 2];
    expectedMillis = Math.abs(own - median) <= NEAR_MILLIS ? own : median;
    return expectedMillis;
  }

  private void carryExpectedTime() {
    long elapsed = NANOSECONDS.toMillis(clock.nanos() - expectedAt);
    expectedAt += Duration.ofMillis(elapsed).toNanos();
    expectedMillis += Math.min(elapsed, NANOSECONDS.toMillis(MAX_AGE_NANOS));
  }

  /**
   * The earliest clock, once each has back what it has lost, up to the given time. That keeps a
   * stopped clock from stalling the log, and a sound voter's clock is still an upper bound.
   */
  private long earliestMadeUp(Map<String, Long> byVoter, long upToMillis) {
    long earliest = Long.MAX_VALUE;
    for (Map.Entry<String, Long> voter : byVoter.entrySet()) {
      Reading reading = readings.get(voter.getKey());
      long lost = reading == null ? lostTime.ownMillis() : reading.lostMillis;
      long wall = voter.getValue();
      earliest =
          Math.min(earliest, wall + lostTime.toMakeUp(voter.getKey(), lost, upToMillis - wall));
    }
    return earliest;
  }

  /**
   * Takes the later of two clocks only if the earlier one is shown to have stepped back. Clocks
   * that drift apart cannot be told from each other: the expected time runs on the leader's
   * oscillator, as its wall clock does. It then stays a whole tolerance behind the later one, which
   * so loses.
   */
  private boolean laterWins(long earlier, long later, long lastMillis) {
    boolean isExpected = Math.abs(later - expectedMillis) <= TOLERANCE_MILLIS / 2;
    if (isExpected || later - lastMillis < lastMillis - earlier) {
      expectedMillis = later;
      return true;
    }
    return false;
  }

  /**
   * For a new leader with no {@link #reference}: how far the clocks have stepped forward since they
   * read this time. Empty unless this process has run since then, and its clock agrees with the
   * log's.
   */
  public synchronized OptionalLong stepSince(long millis) {
    return agree(logMillis(millis), clock.wallMillis())
        ? ownSteps.since(millis)
        : OptionalLong.empty();
  }

  /** Whether late or missing acks, and no clock, may be why the log's time is as low as this. */
  public synchronized boolean mayBeLate(long logMillis) {
    long own = clock.wallMillis();
    long now = clock.nanos();
    return !timed.proveAtMost(logMillis + NEAR_MILLIS, own, now)
        && now - stepBackHeardAt >= MAX_AGE_NANOS;
  }

  /** Returns the time now, if a majority of all voters agrees on it. */
  public synchronized OptionalLong majorityMillis() {
    long now = logMillis(0);
    long agreeing =
        clocksByVoter(clock.wallMillis()).values().stream().filter(at -> agree(at, now)).count();
    return 2 * agreeing > others.size() + 1 ? OptionalLong.of(now) : OptionalLong.empty();
  }

  /**
   * If this voter's clock is far from a majority's, returns that majority. Where no majority
   * agrees, a clock at which its own certificate is not valid counts as wrong, but in at most one
   * term a minute.
   *
   * @param term the one that this voter leads
   */
  public synchronized List<String> fitterToLead(long term, LongPredicate isCertifiedAt) {
    OptionalLong agreed = majorityMillis();
    if (agreed.isEmpty()) {
      return isCertifiedAt.test(clock.wallMillis()) ? List.of() : certifying(term, isCertifiedAt);
    }
    if (Math.abs(clock.wallMillis() - agreed.getAsLong()) <= UNFIT_MILLIS) {
      return List.of();
    }
    return othersClocks().entrySet().stream()
        .filter(voter -> agree(voter.getValue(), agreed.getAsLong()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<String> certifying(long term, LongPredicate isCertifiedAt) {
    if (gaveWayInTerm != 0 && gaveWayInTerm != term && clock.nanos() - gaveWayAt < STAY_NANOS) {
      return List.of();
    }
    List<String> fitter =
        othersClocks().entrySet().stream()
            .filter(voter -> isCertifiedAt.test(voter.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    if (!fitter.isEmpty()) {
      gaveWayInTerm = term;
      gaveWayAt = clock.nanos();
    }
    return fitter;
  }

  /** Says what is wrong with the clocks or the log's time, and what to do; empty if nothing. */
  public synchronized String problem(long lastMillis) {
    OptionalLong agreed = majorityMillis();
    long now = agreed.orElseGet(() -> logMillis(lastMillis));
    Map<String, Long> byVoter = clocksByVoter(clock.wallMillis());
    List<String> wrong =
        byVoter.entrySet().stream()
            .filter(voter -> !agree(voter.getValue(), now))
            .map(voter -> voter.getKey() + " reads " + Instant.ofEpochMilli(voter.getValue()))
            .toList();
    String problem = "";
    if (!wrong.isEmpty() && byVoter.size() > 1) {
      problem =
          "The voters' clocks disagree: %s, but the log goes by %s. Set the wrong clocks. "
              .formatted(String.join(", ", wrong), Instant.ofEpochMilli(now));
      if (byVoter.size() == 2) {
        problem +=
            "With only two voters up, the log may be going by the wrong one, and billing periods"
                + " then close late. Start another voter. ";
      }
    }
    if (agreed.isPresent() && lastMillis - now > TOLERANCE_MILLIS) {
      problem +=
          ("The log's time is stuck at %s, ahead of the voters' clocks, and dates every write."
                  + " If their clocks are right, run 'quarry-meta reset-time'.")
              .formatted(Instant.ofEpochMilli(lastMillis));
    }
    return problem.strip();
  }

  private Map<String, Long> clocksByVoter(long own) {
    Map<String, Long> clocks = othersClocks();
    clocks.put(self, own);
    return clocks;
  }

  /** Forgets old readings, and carries the rest forward to now. */
  private Map<String, Long> othersClocks() {
    long now = clock.nanos();
    readings.values().removeIf(reading -> now - reading.heardAt > MAX_AGE_NANOS);
    Map<String, Long> clocks = new TreeMap<>();
    readings.forEach(
        (id, reading) ->
            clocks.put(id, reading.wallMillis + NANOSECONDS.toMillis(now - reading.heardAt)));
    return clocks;
  }

  private static boolean agree(long millis, long otherMillis) {
    return Math.abs(millis - otherMillis) <= TOLERANCE_MILLIS;
  }
}
