package quarry.meta.consensus.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.CheckMessage;
import quarry.meta.consensus.wire.LeaderReport;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.ProbeReply;

/**
 * A voter's side of a check. It answers the newest probe of each asker, and on taking the lead or
 * being verified answers them all again, so that checks parked by an election finish without
 * waiting for a retry.
 */
final class ProbeResponder {
  /** Far more than the voters and their children. The asker heard from longest ago is forgotten. */
  private static final int MAX_ASKERS = 256;

  /** An asker that is still waiting retries much sooner than this. */
  private static final long PARKED_NANOS = MILLISECONDS.toNanos(500);

  private record Asked(Peer asker, CheckMessage probe, long nanos) {}

  private final ProbeTarget target;
  private final BiConsumer<Peer, CheckMessage> send;
  private final LinkedHashMap<String, Asked> newest = new LinkedHashMap<>();
  private final Map<String, Asked> unanswered = new LinkedHashMap<>();
  private long ledTerm;
  private boolean verified;
  private boolean busy;
  private Membership membership = Membership.getDefaultInstance();
  private long membershipFingerprint;

  ProbeResponder(ProbeTarget target, BiConsumer<Peer, CheckMessage> send) {
    this.target = target;
    this.send = send;
  }

  void onProbe(Peer from, CheckMessage probe, long now) {
    Asked asked = new Asked(from, probe, now);
    newest.putLast(from.id(), asked);
    if (newest.size() > MAX_ASKERS) {
      newest.pollFirstEntry();
    }
    unanswered.put(from.id(), asked);
  }

  void setBusy(boolean isBusy) {
    busy = isBusy;
  }

  void poll(long now) {
    ProbeTarget.State state = target.probeState();
    if (state != null) {
      boolean tookLead = state.leadership() != null && state.term() != ledTerm;
      if (tookLead || verified != state.incarnation().getVerified()) {
        ledTerm = tookLead ? state.term() : ledTerm;
        verified = state.incarnation().getVerified();
        newest.values().removeIf(asked -> now - asked.nanos() > PARKED_NANOS);
        unanswered.putAll(newest);
      }
      unanswered.values().forEach(asked -> reply(asked, state));
    }
    unanswered.clear();
  }

  private void reply(Asked asked, ProbeTarget.State state) {
    ProbeReply.Builder reply =
        ProbeReply.newBuilder().setTerm(state.term()).setIncarnation(state.incarnation());
    ProbeTarget.Leadership leadership = state.leadership();
    if (leadership != null) {
      reply.setLeader(report(leadership, asked.probe().getProbe().getKnownMembership()));
    }
    send.accept(asked.asker(), asked.probe().toBuilder().setProbeReply(reply).build());
  }

  private LeaderReport report(ProbeTarget.Leadership leadership, long knownFingerprint) {
    if (!leadership.membership().equals(membership)) {
      membership = leadership.membership();
      membershipFingerprint = Hashing.xxh3_64().hashBytesToLong(membership.toByteArray());
    }
    LeaderReport.Builder report =
        LeaderReport.newBuilder()
            .setCommit(leadership.commit())
            .setBusy(busy)
            .setMembershipFingerprint(membershipFingerprint);
    if (knownFingerprint != membershipFingerprint) {
      report.setMembership(membership);
    }
    return report.build();
  }
}
