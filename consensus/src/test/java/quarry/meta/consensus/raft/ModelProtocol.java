package quarry.meta.consensus.raft;

import static quarry.meta.consensus.raft.ModelState.id;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import quarry.meta.consensus.raft.ModelNode.Answer;
import quarry.meta.consensus.raft.ModelNode.Role;
import quarry.meta.consensus.raft.ModelNode.Start;
import quarry.meta.consensus.raft.ModelState.Event;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Standing;

/** What nodes can do in the model: campaign, vote, replicate, commit, reconfigure and confirm. */
final class ModelProtocol {
  private final ModelBounds bounds;
  private final ModelRules rules;
  private final ModelFaults faults;
  private final Consumer<ModelState> next;

  ModelProtocol(
      ModelBounds bounds, ModelRules rules, ModelFaults faults, Consumer<ModelState> next) {
    this.bounds = bounds;
    this.rules = rules;
    this.faults = faults;
    this.next = next;
  }

  void explore(ModelState state, int n) {
    ModelNode node = state.nodes[n];
    if (state.may(Event.CAMPAIGN)
        && !bounds.isCalm(state)
        && rules.mayCampaign(node.log.membership, id(n))) {
      for (int term = node.term + 1; term <= bounds.terms(); term++) {
        campaign(state, n, term);
      }
    }
    if (node.role == Role.CANDIDATE) {
      collectVotes(state, n);
    } else if (node.role == Role.LEADER) {
      lead(state, n);
    }
    verify(state, n);
    replyToCheck(state, n);
  }

  private void campaign(ModelState state, int c, int term) {
    int willing = 0;
    for (int n = 0; n < state.nodes.length && !bounds.late(); n++) {
      willing |= mayVote(state, n, c, term) ? 1 << n : 0;
    }
    int voters = willing;
    do {
      ModelState after =
          state.then(bounds.late() ? "%d campaigns in term %d" : "%d wins term %d", c, term, 0);
      if (bounds.limitsCampaigns()) {
        after.spend(Event.CAMPAIGN);
      }
      ModelNode candidate = after.nodes[c];
      candidate.follow(term);
      candidate.voted = true;
      candidate.role = Role.CANDIDATE;
      for (int n = 0; n < state.nodes.length; n++) {
        // A pre-vote binds nobody, so the model lets every process grant it.
        candidate.roll |= n == c || candidate.log.member(n) != null ? 1 << n : 0;
      }
      for (int n = 0; n < state.nodes.length; n++) {
        if (ModelState.has(voters, n)) {
          vote(after, n, c);
        }
      }
      if (bounds.late() || win(after, c)) {
        next.accept(after);
      }
      voters = (voters - 1) & willing;
    } while (voters != willing);
  }

  private void collectVotes(ModelState state, int c) {
    for (int n = 0; n < state.nodes.length; n++) {
      if (mayVote(state, n, c, state.nodes[c].term)) {
        ModelState after = state.then("%d votes for %d", n, c, 0);
        vote(after, n, c);
        next.accept(after);
      }
    }
    ModelState after = state.then("%d counts its votes, and leads", c);
    if (win(after, c)) {
      next.accept(after);
    }
  }

  private static boolean mayVote(ModelState state, int n, int c, int term) {
    ModelNode node = state.nodes[n];
    ModelLog log = state.nodes[c].log;
    return n != c
        && log.member(n) != null
        && node.log.isNoNewerThan(log)
        && (node.term < term || (node.term == term && !node.voted));
  }

  private static void vote(ModelState state, int n, int c) {
    state.nodes[n].follow(state.nodes[c].term);
    state.nodes[n].voted = true;
    state.nodes[c].answers[n] = answer(state, c, n, 0);
  }

  private boolean win(ModelState state, int c) {
    ModelNode node = state.nodes[c];
    ModelRules.Answers votes = answers(state, c, 0);
    if (!rules.elects(node.log.membership, votes)) {
      if (!rules.isMajority(node.log.membership, votes)) {
        return false;
      }
      node.roll = 0;
    }
    if (ModelState.has(state.ledTerms, node.term) && bounds.checksInvariants()) {
      state.broken = "a term is led twice";
    }
    state.ledTerms |= 1 << node.term;
    node.role = Role.LEADER;
    Arrays.fill(node.answers, null);
    node.log = node.log.append(node.term, c, node.log.membership);
    name(state, c, c, node.start);
    commitAtOnce(state, c);
    return true;
  }

  private void lead(ModelState state, int l) {
    ModelNode leader = state.nodes[l];
    ModelLog log = leader.log;
    for (int f = 0; f < state.nodes.length; f++) {
      if (f == l || log.member(f) == null || state.nodes[f].term > leader.term) {
        continue;
      }
      for (int upTo = bounds.partial() ? 1 : log.length; upTo <= log.length; upTo++) {
        if (upTo == log.length || !state.nodes[f].log.holds(log.upTo(upTo + 1))) {
          replicate(state, l, f, upTo, true);
          if (bounds.partial()) {
            replicate(state, l, f, upTo, false);
          }
        }
      }
    }
    ModelState counted = state.then("%d counts its acknowledgements, and commits", l);
    if (commit(counted, l)) {
      next.accept(counted);
    }
    if (state.may(Event.WRITE) && log.isVoter(l)) {
      append(state.then("%d takes a write", l).spend(Event.WRITE), l, log.membership);
    }
    if (leader.commit < log.barrierIndex) {
      return;
    }
    if (state.may(Event.READ) && leader.commit < state.committed.length) {
      ModelState after = state.then("%d reports an old commit to a check", l).spend(Event.READ);
      after.report = new ModelState.StaleReport(log, leader.term);
      next.accept(after);
    }
    for (int n = 0; n < state.nodes.length && leader.commit >= log.membershipIndex; n++) {
      reconfigure(state, l, n);
    }
  }

  private void replicate(ModelState state, int l, int f, int upTo, boolean answered) {
    String format = "%d replicates %3$d entries to %2$d";
    ModelState after = state.then(answered ? format : format + ", unanswered", l, f, upTo);
    ModelNode leader = after.nodes[l];
    ModelNode follower = after.nodes[f];
    Start start = follower.start;
    follower.follow(leader.term);
    if (!follower.log.holds(leader.log.upTo(upTo))) {
      follower.log = leader.log.upTo(upTo);
    }
    if (answered) {
      leader.answers[f] = answer(after, l, f, upTo < leader.log.barrierIndex ? 0 : upTo);
    }
    Member self = follower.log.member(f);
    if (self != null && MembershipRules.isSuperseded(self, start.standing(false))) {
      faults.startAgain(after, f);
    }
    if (answered) {
      commitAtOnce(after, l);
      name(after, l, f, start);
      commitAtOnce(after, l);
    }
    next.accept(after);
  }

  private void reconfigure(ModelState state, int l, int n) {
    ModelLog log = state.nodes[l].log;
    Membership membership = log.membership;
    Member member = log.member(n);
    if (member != null && member.getLeaving()) {
      change(state.then("%d drops %d", l, n, 0), l, rules.remove(membership, member, id(l)));
    }
    if (!log.isVoter(l) || membership.getMembersList().stream().anyMatch(Member::getLeaving)) {
      return;
    }
    if (member == null) {
      if (state.may(Event.ADD)) {
        Member joining = Member.newBuilder().setId(id(n)).setJoining(true).build();
        ModelState after = state.then("%d adds %d", l, n, 0).spend(Event.ADD);
        change(after, l, Members.with(membership, joining));
      }
      return;
    }
    Standing standing = answers(state, l, 0).apply(id(n));
    if (member.getJoining() && standing != null && Quorum.isVerified(member, standing)) {
      Membership promoted = rules.promote(membership, member, witnesses(state, l));
      if (!Objects.requireNonNull(Members.find(promoted, id(n))).getJoining()) {
        change(state.then("%d promotes %d", l, n, 0), l, promoted);
      }
    }
    if (state.may(Event.REMOVE) && (n != l || Members.voters(membership).size() > 1)) {
      ModelState after = state.then("%d removes %d", l, n, 0).spend(Event.REMOVE);
      change(after, l, rules.remove(membership, member, id(l)));
    }
  }

  private static List<Standing> witnesses(ModelState state, int l) {
    ModelLog log = state.nodes[l].log;
    ModelRules.Answers stored = answers(state, l, Math.max(log.membershipIndex, log.barrierIndex));
    return Members.voters(log.membership).stream()
        .map(voter -> stored.apply(voter.getId()))
        .filter(Objects::nonNull)
        .toList();
  }

  private void change(ModelState state, int l, Membership membership) {
    if (!membership.equals(state.nodes[l].log.membership)) {
      append(state, l, membership);
    }
  }

  private void append(ModelState state, int l, Membership membership) {
    ModelNode leader = state.nodes[l];
    leader.log = leader.log.append(leader.term, l, membership);
    for (int n = 0; n < state.nodes.length; n++) {
      if (leader.log.member(n) == null) {
        leader.answers[n] = null;
      }
    }
    commitAtOnce(state, l);
    next.accept(state);
  }

  private void commitAtOnce(ModelState state, int l) {
    if (!bounds.late()) {
      commit(state, l);
    }
  }

  private boolean commit(ModelState state, int l) {
    ModelNode leader = state.nodes[l];
    ModelLog log = leader.log;
    Membership called = log.upTo(log.barrierIndex - 1).membership;
    for (int index = log.length; index >= log.barrierIndex && index > leader.commit; index--) {
      ModelRules.Answers acks = answers(state, l, index);
      if (rules.isMajority(log.membership, acks)
          || rules.commitsByRoll(called, log.membership, acks)) {
        state.commitPoints = (state.commitPoints & ~(1 << leader.commit)) | 1 << index;
        leader.commit = index;
        if (log.upTo(index).holds(state.committed)) {
          state.committed = log.upTo(index);
        } else if (!state.committed.holds(log.upTo(index))) {
          state.broken = "a commit contradicts another";
        }
        return true;
      }
    }
    return false;
  }

  /** A node can know of a commit only from a leader of its own or an earlier term. */
  private void verify(ModelState state, int n) {
    ModelNode node = state.nodes[n];
    int told = state.committed.length;
    while (told > 0
        && !(ModelState.has(state.commitPoints, told)
            && state.committed.upTo(told).term <= node.term)) {
      told--;
    }
    int known = node.log.length;
    while (!state.committed.upTo(told).holds(node.log.upTo(known))) {
      known--;
    }
    ModelLog settled = node.log.upTo(known);
    if (node.log.named(n) != node.start.id() || settled.named(n) != node.start.id()) {
      return;
    }
    if (!node.start.equals(node.start.verify())) {
      ModelState after = state.then("%d is verified", n);
      after.nodes[n].start = node.start.verify();
      after.nodes[n].harmed = false;
      next.accept(after);
    } else if (state.may(Event.RECORD)
        && settled.membership.getVotersAdded() > node.start.recorded()) {
      ModelState after = state.then("%d rewrites its configuration", n).spend(Event.RECORD);
      after.nodes[n].start = node.start.record(settled.membership.getVotersAdded());
      next.accept(after);
    }
  }

  private void replyToCheck(ModelState state, int n) {
    ModelNode node = state.nodes[n];
    ModelState.StaleReport report = state.report;
    if (report == null || node.term > report.term() || node.start.equals(node.reply)) {
      return;
    }
    ModelState after = state.then("%d replies to the check", n);
    after.nodes[n].reply = node.start;
    ModelRules.Answers replies =
        id -> {
          Start reply = after.nodes[ModelState.node(id)].reply;
          return reply == null ? null : reply.standing(false);
        };
    if (rules.confirms(report.log().membership, replies)) {
      after.broken = "a check misses a commit";
    }
    next.accept(after);
  }

  private void name(ModelState state, int l, int n, Start start) {
    ModelNode leader = state.nodes[l];
    Membership membership = leader.log.membership;
    Member member = leader.log.member(n);
    Membership named =
        member == null ? membership : rules.name(membership, member, start.standing(false));
    if (!named.equals(membership)) {
      leader.log = leader.log.append(leader.term, l, named);
    }
  }

  private static Answer answer(ModelState state, int asker, int n, int stored) {
    return new Answer(state.nodes[n].start, ModelState.has(state.nodes[asker].roll, n), stored);
  }

  /** The standings of the asker, and of those that have stored at least so many entries. */
  private static ModelRules.Answers answers(ModelState state, int asker, int atLeast) {
    return id -> {
      int n = ModelState.node(id);
      Answer answer = n == asker ? answer(state, asker, n, atLeast) : state.nodes[asker].answers[n];
      return answer == null || answer.stored() < atLeast
          ? null
          : answer.start().standing(answer.onRoll());
    };
  }
}
