package quarry.meta.consensus.raft;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.Watermark;
import quarry.meta.consensus.upgrade.FirstElection;
import quarry.meta.consensus.wire.FirstStart;
import quarry.meta.consensus.wire.Incarnation;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.VoterState;

/** Every decision in the model. {@link #PRODUCT} asks the product, and the rest weaken it. */
enum ModelRules {
  PRODUCT,

  /** The rules of release 0.1.0, given a configuration that is always current. */
  RELEASED {
    @Override
    boolean elects(Membership membership, Answers votes) {
      List<Member> voters = Memberships.voters(membership);
      for (Member voter : voters) {
        Incarnation incarnation = votes.apply(voter.getId());
        if (incarnation == null || countStrangers(incarnation, votes) > 1) {
          return false;
        }
      }
      return !RollCall.haveTooManyLostData(membership, votes);
    }

    // That release excused one, the voter that was removed last.
    private long countStrangers(Incarnation incarnation, Answers votes) {
      return incarnation.getConfiguredVotersList().stream()
          .filter(id -> votes.apply(id) == null)
          .count();
    }

    @Override
    boolean failsBefore(@Nullable ModelLog change, Answers votes) {
      return false;
    }

    @Override
    boolean commitsByRoll(Membership called, Membership membership, Answers acks) {
      return elects(membership, acks);
    }

    @Override
    boolean confirms(Membership membership, Answers replies) {
      return super.confirms(membership, replies) || elects(membership, replies);
    }

    @Override
    Membership remove(Membership membership, Member member, String leaderId) {
      return Memberships.without(membership, member);
    }

    @Override
    Membership promote(
        Membership membership, Member member, Incarnation newcomer, List<Incarnation> witnesses) {
      return Memberships.with(membership, member.toBuilder().setJoining(false).build());
    }

    @Override
    Membership name(Membership membership, Member member, Incarnation incarnation) {
      return NAMES_A_SUPERSEDED_START.name(membership, member, incarnation);
    }

    @Override
    Membership announce(Membership membership) {
      return membership;
    }

    @Override
    boolean keepsStartId(boolean verified) {
      return true;
    }
  },

  VOTES_FROM_ANY_RUN {
    @Override
    boolean elects(Membership membership, Answers votes) {
      return super.elects(membership, votes.edit(each -> each.setRunId(ON_ROLL)));
    }
  },
  ACKS_FROM_ANY_RUN {
    @Override
    boolean commitsByRoll(Membership called, Membership membership, Answers acks) {
      return super.commitsByRoll(called, membership, acks.edit(each -> each.setRunId(ON_ROLL)));
    }
  },
  MOST_OF_THE_ROLL_COMMITS {
    @Override
    boolean commitsByRoll(Membership called, Membership membership, Answers acks) {
      List<Member> voters = Memberships.voters(membership);
      long count =
          voters.stream()
              .map(voter -> acks.apply(voter.getId()))
              .filter(incarnation -> incarnation != null && incarnation.getRunId() == ON_ROLL)
              .count();
      return 2 * count > voters.size();
    }
  },
  EVERY_MEMBER_CONFIRMS_A_READ {
    @Override
    boolean confirms(Membership membership, Answers replies) {
      return super.confirms(membership, replies) || VOTES_FROM_ANY_RUN.elects(membership, replies);
    }
  },
  IGNORES_LOST_DISKS {
    @Override
    Answers heard(Answers answers) {
      return answers.edit(each -> each.setLost(false));
    }
  },
  KEEPS_NO_WATERMARK {
    @Override
    boolean isBehind(ModelLog log, @Nullable ModelLog watermark) {
      return false;
    }
  },
  EXCUSES_EVERY_BLANK_LOG {
    @Override
    boolean noticesEarlyImage(ModelLog blank) {
      return false;
    }
  },
  EXCUSES_A_NEW_FOLDER {
    @Override
    boolean noticesNewFolder(ModelLog log, int node) {
      return false;
    }
  },
  ELECTS_A_BLANK_LOG_BESIDE_A_LOST_ONE {
    @Override
    boolean barsBlankLog(ModelLog blank, Answers votes) {
      return false;
    }
  },
  RAISES_BESIDE_A_LOST_DISK {
    @Override
    Membership called(Membership membership) {
      return membership.toBuilder().clearIndex().build();
    }
  },
  RAISES_AGAINST_ITS_OWN_CONFIGURATION {
    @Override
    boolean mayRaise(Membership membership, List<String> configured) {
      return true;
    }
  },
  IGNORES_CONFIGURATIONS {
    @Override
    Answers heard(Answers answers) {
      return answers.edit(each -> each.setConfiguredVotersAdded(0));
    }
  },
  LEAVES_JOINING_MEMBERS_OFF_THE_ROLL {
    @Override
    Membership called(Membership membership) {
      return membership.toBuilder()
          .clearMembers()
          .addAllMembers(membership.getMembersList().stream().filter(m -> !m.getJoining()).toList())
          .build();
    }
  },
  REMOVES_IN_ONE_STEP {
    @Override
    Membership remove(Membership membership, Member member, String leaderId) {
      return member.getId().equals(leaderId) ? membership : Memberships.without(membership, member);
    }
  },
  A_LEADER_DROPS_ITSELF {
    @Override
    Membership remove(Membership membership, Member member, String leaderId) {
      return super.remove(membership, member, "");
    }
  },
  ONLY_VOTERS_CAMPAIGN {
    @Override
    boolean mayCampaign(Membership membership, String id) {
      return Memberships.isVoter(membership, id);
    }
  },
  OUTGROWS_ITS_WITNESSES {
    @Override
    Membership promote(
        Membership membership, Member member, Incarnation newcomer, List<Incarnation> witnesses) {
      return super.promote(
          membership.toBuilder().clearFewestWitnesses().build(), member, newcomer, witnesses);
    }
  },
  ASKS_NO_RECORD_OF_A_NEWCOMER {
    @Override
    Membership promote(
        Membership membership, Member member, Incarnation newcomer, List<Incarnation> witnesses) {
      Incarnation recorded =
          newcomer.toBuilder().setConfiguredVotersAdded(membership.getVotersAdded()).build();
      return super.promote(membership, member, recorded, witnesses);
    }
  },
  TAKES_EVERY_VOTER_FOR_A_WITNESS {
    @Override
    Membership promote(
        Membership membership, Member member, Incarnation newcomer, List<Incarnation> witnesses) {
      int voters = Memberships.voters(membership).size();
      return super.promote(
          membership, member, newcomer, Collections.nCopies(voters, witnesses.getFirst()));
    }
  },
  ANNOUNCES_NO_CHANGE {
    @Override
    Membership announce(Membership membership) {
      return membership;
    }
  },

  TAKES_EVERY_CHANGE_FOR_COMMITTED {
    @Override
    boolean failsBefore(@Nullable ModelLog change, Answers votes) {
      return false;
    }
  },

  EXCUSES_ANY_SURVIVOR_OF_TWO {
    @Override
    boolean ledLastTerm(ModelLog log, int node, ModelNode.Start start) {
      return !start.lost();
    }
  },

  ALWAYS_REFUSES_HALF_LOST {
    @Override
    Membership called(Membership membership) {
      return MembershipRules.announce(membership);
    }
  },

  NAMES_A_SUPERSEDED_START {
    @Override
    Membership name(Membership membership, Member member, Incarnation incarnation) {
      return super.name(membership, member, incarnation.toBuilder().setVerified(false).build());
    }
  },
  IGNORES_ORIGINS {
    @Override
    boolean refusesOrigin(ModelNode voter, ModelNode candidate) {
      return false;
    }
  },

  ONLY_A_TRUSTED_CANDIDATE_ASKS_LISTENERS {
    @Override
    boolean asksListeners(Membership membership, Answers votes, String candidateId) {
      Incarnation own = votes.apply(candidateId);
      return (!isMajority(membership, votes) || (own != null && own.getVouchedStartIdsCount() > 0))
          && super.asksListeners(membership, votes, candidateId);
    }
  },

  A_ROLL_CALL_ASKS_NO_LISTENER {
    @Override
    boolean asksListeners(Membership membership, Answers votes, String candidateId) {
      return isMajority(membership, votes) && super.asksListeners(membership, votes, candidateId);
    }
  },

  TRUSTS_A_BLANK_LOG {
    @Override
    boolean mayTrust(ModelNode node) {
      return !node.start.lost();
    }
  },

  KEEPS_AN_UNVERIFIED_START {
    @Override
    boolean keepsStartId(boolean verified) {
      return true;
    }
  };

  /** The run id of every process that is still the one which granted the pre-vote. */
  static final long ON_ROLL = 1;

  /** The incarnation of each member that agrees. */
  interface Answers extends Function<String, @Nullable Incarnation> {
    default Answers edit(UnaryOperator<Incarnation.Builder> change) {
      return id -> {
        Incarnation incarnation = apply(id);
        return incarnation == null ? null : change.apply(incarnation.toBuilder()).build();
      };
    }
  }

  boolean isMajority(Membership membership, Answers answers) {
    return Quorum.isMet(membership, answers);
  }

  /** Takes the voters in the candidate's own configuration. */
  boolean mayRaise(Membership membership, List<String> configured) {
    return !FirstElection.isContradicted(membership, configured);
  }

  /** Whether votes win by a roll call. */
  boolean elects(Membership membership, Answers votes) {
    return meetsRoll(membership, membership, votes);
  }

  /** Whether a roll call fails for the voters before the change that ends this log, if any. */
  boolean failsBefore(@Nullable ModelLog change, Answers votes) {
    return RollCall.haveMostEarlierVotersLostData(
        change == null ? null : change.upTo(change.length - 1).membership, heard(votes));
  }

  /** Takes the membership under which the roll was called, and the newest. */
  boolean commitsByRoll(Membership called, Membership membership, Answers acks) {
    return meetsRoll(called, membership, acks);
  }

  boolean confirms(Membership membership, Answers replies) {
    return Quorum.isMet(membership, replies);
  }

  Membership name(Membership membership, Member member, Incarnation incarnation) {
    return MembershipRules.name(membership, member, incarnation);
  }

  Membership announce(Membership membership) {
    return MembershipRules.announce(membership);
  }

  Membership remove(Membership membership, Member member, String leaderId) {
    return MembershipRules.remove(membership, member, leaderId);
  }

  Membership promote(
      Membership membership, Member member, Incarnation newcomer, List<Incarnation> witnesses) {
    return MembershipRules.promote(membership, member, newcomer, witnesses);
  }

  boolean mayCampaign(Membership membership, String id) {
    return MembershipRules.mayCampaign(membership, id);
  }

  boolean mayTrust(ModelNode node) {
    return VoterRecord.mayTrust(node.start.lost(), node.log.length == 0);
  }

  boolean asksListeners(Membership membership, Answers votes, String candidateId) {
    return CommitEvidence.isNeeded(membership, votes);
  }

  boolean refusesOrigin(ModelNode voter, ModelNode candidate) {
    return Origins.differ(withOriginOf(voter), withOriginOf(candidate));
  }

  private static Incarnation withOriginOf(ModelNode node) {
    return Incarnation.newBuilder()
        .setOrigin(Position.newBuilder().setHash(node.hasOddOrigin ? 1 : 2))
        .build();
  }

  /** For a process that finds its start mark. */
  boolean keepsStartId(boolean verified) {
    return VoterRecord.keepsStartId(
        VoterStore.Disk.CURRENT, VoterState.newBuilder().setVerified(verified).build());
  }

  /** As {@link Watermark#isMissingFrom}, for logs that are never trimmed. */
  boolean isBehind(ModelLog log, @Nullable ModelLog watermark) {
    return watermark != null && !log.holds(watermark);
  }

  /** For a founder's disk that had only started. Every founder has since kept a watermark. */
  boolean noticesEarlyImage(ModelLog blank) {
    VoterState started =
        VoterState.newBuilder()
            .setStartId(ModelNode.startId(1))
            .setFirstStart(FirstStart.getDefaultInstance())
            .build();
    return WatermarkKeeper.speaksOf(foundersWatermark(blank), blank.membership, true, started);
  }

  /** For a folder whose only start id is new. */
  boolean noticesNewFolder(ModelLog log, int node) {
    Member member = log.member(node);
    Incarnation blank = Incarnation.newBuilder().addBlankStartIds(ModelNode.startId(-1)).build();
    return member != null && RollCall.wasCreatedAgain(member, blank);
  }

  /** Whether some founder's watermark keeps a roll call from electing an empty log. */
  boolean barsBlankLog(ModelLog blank, Answers votes) {
    return blank.membership.getMembersList().stream()
        .map(founder -> heard(votes).apply(founder.getId()))
        .anyMatch(
            vote ->
                vote != null
                    && WatermarkKeeper.binds(
                        foundersWatermark(blank), vote.getLost(), blank.membership, true));
  }

  private static Watermark foundersWatermark(ModelLog blank) {
    return new Watermark(Memberships.isAtFirstLevel(blank.membership) ? 0 : 1, 1, 1);
  }

  /** As {@link VoterRecord#ledLastTerm}. */
  boolean ledLastTerm(ModelLog log, int node, ModelNode.Start start) {
    return !start.lost() && log.author == node;
  }

  Answers heard(Answers answers) {
    return answers;
  }

  Membership called(Membership membership) {
    return membership;
  }

  private boolean meetsRoll(Membership then, Membership now, Answers answers) {
    Answers preVotes =
        id -> {
          Incarnation incarnation = answers.apply(id);
          return incarnation != null && incarnation.getRunId() == ON_ROLL
              ? incarnation
              : Incarnation.getDefaultInstance();
        };
    return RollCall.take(called(then), preVotes).isMet(called(now), heard(answers));
  }
}
