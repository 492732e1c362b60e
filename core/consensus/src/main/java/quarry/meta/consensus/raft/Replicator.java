package quarry.meta.consensus.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.latency.LagTimer;
import quarry.meta.consensus.wire.Ack;
import quarry.meta.consensus.wire.Append;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Heartbeat;
import quarry.meta.consensus.wire.Incarnation;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.RaftMessage;

/**
 * The leader's link to one member. It probes with empty appends until the logs are known to meet,
 * then streams entries within a window that the member's disk drains.
 */
final class Replicator {
  /** Bounds the window's bookkeeping when entries are tiny. */
  private static final int MAX_APPENDS_IN_FLIGHT = 1024;

  private record InFlight(long lastIndex, int bytes) {}

  private final VoterContext voter;
  private final Peer peer;
  private final long firstSerial;
  private final Deque<InFlight> window = new ArrayDeque<>();
  private long windowBytes;
  private final LagTimer transit = new LagTimer();

  private LinkProgress progress = new LinkProgress();
  private long passedOverUntil;
  private @Nullable Incarnation incarnation;
  private long heardAt;
  private long serial;
  private boolean unheard;

  /** Messages up to this serial may have been answered by an earlier run of the member. */
  private long runSerial;

  /** Messages up to this serial were sent before the last rewind, so their refusal is old news. */
  private long rewindSerial;

  /** Never falls while the member's run stays the same. */
  private long durableIndex;

  private long matchedIndex;
  private long sentIndex;
  private long sentCommit;
  private long reportedCommit;
  private boolean streaming;
  private boolean probeDue = true;
  private boolean fetching;
  private List<Entry> fetched = List.of();

  /** Answers up to {@code usedSerial} are meant for a link that this term has since dropped. */
  Replicator(VoterContext voter, Peer peer, long usedSerial) {
    this.firstSerial = usedSerial + 1;
    this.serial = usedSerial;
    this.voter = voter;
    this.peer = peer;
    this.sentIndex = voter.log().lastIndex();
    this.heardAt = voter.now();
  }

  Peer peer() {
    return peer;
  }

  /** Null until the member has answered in this term. */
  @Nullable Incarnation incarnation() {
    return incarnation;
  }

  /** Of the last message sent. */
  long serial() {
    return serial;
  }

  long durableIndex() {
    return durableIndex;
  }

  long reportedCommit() {
    return reportedCommit;
  }

  boolean answeredWithin(long nanos) {
    return incarnation != null && silenceNanos() < nanos;
  }

  /** Since its last answer, or since this link was made. */
  long silenceNanos() {
    return voter.now() - heardAt;
  }

  /** How long an entry that was sent has been on its way, whatever the member's disk does. */
  long transitNanos() {
    return transit.waitingNanos(voter.now());
  }

  /** How long the entries that it lacks have come no nearer to it. */
  long undeliveredNanos() {
    return progress.undeliveredNanos(voter.now());
  }

  /** How long it has held entries, and stored none of them. */
  long unstoredNanos() {
    return progress.unstoredNanos(voter.now());
  }

  long stalledNanos() {
    return Math.max(undeliveredNanos(), unstoredNanos());
  }

  void onFailedToTakeOver() {
    passedOverUntil = voter.now() + voter.options().passOverNanos();
  }

  boolean hasFailedToTakeOver() {
    return voter.now() < passedOverUntil;
  }

  /** Whether it is at most one window behind. */
  boolean isCaughtUp() {
    return streaming && sentIndex == voter.log().lastIndex();
  }

  void onAck(Incarnation sender, Ack ack) {
    if (ack.getSerial() < firstSerial || !recognise(sender, ack.getSerial())) {
      return;
    }
    if (silenceNanos() >= voter.options().electionNanos()) {
      // A member that was away could not have received anything.
      progress.excuseDelivery(voter.now());
    }
    progress.onAck(ack, voter.now());
    heardAt = voter.now();
    reportedCommit = ack.getCommit();
    matchedIndex = ack.getMatched();
    durableIndex = Math.max(durableIndex, ack.getDurable());
    while (!window.isEmpty() && window.getFirst().lastIndex() <= durableIndex) {
      windowBytes -= window.removeFirst().bytes();
    }
    if (ack.getSerial() <= rewindSerial) {
      return;
    }
    if (ack.hasRetryAfter()) {
      if (!streaming && Math.max(ack.getRetryAfter(), baseIndex()) < sentIndex) {
        // The search for where the logs meet has come a step further.
        progress.excuseDelivery(voter.now());
      }
      rewind(ack.getRetryAfter());
    } else if (!streaming && ack.getMatched() >= sentIndex && sentIndex >= baseIndex()) {
      streaming = true;
      sentIndex = ack.getMatched();
    }
  }

  /**
   * Shows that the leader is alive, and finds out whether an append was lost.
   *
   * @param leaderUnheard whether the leader has stopped hearing a quorum
   */
  void heartbeat(boolean leaderUnheard) {
    unheard = leaderUnheard;
    voter.send(peer, message().setHeartbeat(Heartbeat.newBuilder().setSerial(++serial)));
    probeDue |=
        !streaming || durableIndex < sentIndex || reportedCommit < voter.log().commitIndex();
  }

  /** Sends the entries that fit the window, and otherwise any news of the commit index. */
  void send() {
    if (sentIndex < baseIndex()) {
      rewind(sentIndex);
    }
    while (streaming && hasRoom() && sentIndex < voter.log().lastIndex()) {
      List<Entry> entries = nextEntries();
      if (entries.isEmpty()) {
        break;
      }
      append(entries);
    }
    // While entries await their commit, news of earlier ones rides with the next append.
    if (probeDue
        || (streaming && sentCommit < sentIndex && sentIndex <= voter.log().commitIndex())) {
      append(List.of());
    }
    transit.observe(streaming ? sentIndex : 0, matchedIndex, voter.now());
    // Only the member's disk can open a full window.
    progress.owe(hasRoom() ? voter.log().lastIndex() : sentIndex, voter.now());
  }

  private RaftMessage.Builder message() {
    return RaftMessage.newBuilder().setUnheard(unheard);
  }

  /**
   * Accepts a different run only in answer to a message sent after the present one was first heard.
   * That proves it the later run, so a delayed reply cannot bring back an earlier one.
   */
  private boolean recognise(Incarnation sender, long answeredSerial) {
    if (incarnation != null && RollCall.isSameRun(incarnation, sender)) {
      if (sender.getVerified()) {
        incarnation = sender;
      }
      return true;
    }
    if (answeredSerial <= runSerial) {
      return false;
    }
    if (incarnation != null) {
      durableIndex = 0;
      progress = new LinkProgress();
      rewind(voter.log().lastIndex());
    }
    incarnation = sender;
    runSerial = serial;
    return true;
  }

  private void rewind(long retryAfter) {
    long index = Math.clamp(retryAfter, baseIndex(), voter.log().lastIndex());
    // Asking the same again at once would spin while the member fetches a checkpoint.
    probeDue |= streaming || index != sentIndex;
    sentIndex = index;
    streaming = false;
    rewindSerial = serial;
    window.clear();
    windowBytes = 0;
  }

  private boolean hasRoom() {
    return windowBytes < voter.options().maxInFlightBytes()
        && window.size() < MAX_APPENDS_IN_FLIGHT;
  }

  /** Returns nothing while the entries are being read from disk. */
  private List<Entry> nextEntries() {
    List<Entry> ready = fetched;
    fetched = List.of();
    if (!ready.isEmpty() && ready.getFirst().getIndex() == sentIndex + 1) {
      return ready;
    }
    Log log = voter.log().entries();
    int maxBytes = voter.options().maxAppendBytes();
    List<Entry> recent = log.recent(sentIndex + 1, voter.log().lastIndex(), maxBytes);
    if (recent != null) {
      return recent;
    }
    if (!fetching) {
      fetching = true;
      log.fetch(sentIndex + 1, voter.log().lastIndex(), maxBytes, this::onFetched);
    }
    return List.of();
  }

  private void onFetched(List<Entry> entries) {
    fetching = false;
    fetched = entries;
  }

  private void append(List<Entry> entries) {
    Log log = voter.log().entries();
    Append.Builder builder =
        Append.newBuilder()
            .setSerial(++serial)
            .setPrevious(log.positionAt(sentIndex))
            .addAllEntries(entries)
            .setCommit(voter.log().commitIndex());
    if (sentIndex == baseIndex()) {
      builder.setCatchUpTo(log.positionAt(builder.getCommit()));
    }
    if (!entries.isEmpty() && (incarnation == null || !incarnation.getVerified())) {
      Membership inForce = log.membershipAt(sentIndex);
      if (inForce != null) {
        builder.setMembership(inForce);
      }
    }
    Append append = builder.build();
    voter.send(peer, message().setAppend(append));
    if (!entries.isEmpty()) {
      sentIndex = entries.getLast().getIndex();
      window.addLast(new InFlight(sentIndex, append.getSerializedSize()));
      windowBytes += append.getSerializedSize();
    }
    sentCommit = Math.min(sentIndex, append.getCommit());
    probeDue = false;
  }

  private long baseIndex() {
    return voter.log().entries().base().getIndex();
  }
}
