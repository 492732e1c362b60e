# After a power cut, sound voters waited for a newcomer that had never voted

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** the simulator, and independent model-run testing of the known bugs
- **Cases:** known/dead-newcomer-blocks-power-cut-recovery, known/power-cut-waits-for-whole-checkpoint-copy, operator/power-cut-waits-for-a-checkpoint-copy

## How it showed

A voter was added, answered, and died or was still copying its checkpoint. After a power cut, three sound voters waited for it: for good, or for the whole copy.

## Cause

A joining member is on the roll once it is named, and the leader named it at its first answer.

## Fix

The leader names a newcomer only once it has stored the newest membership, so one that is copying or cannot write is not on the roll. It takes the name back when the member has been
silent or stalled for 10 s (`MembershipRules.unname`). That equals a removal and an addition. A separate "armed" entry was suggested, but the naming can serve as one, and needs no new format.

## Tests

`NewcomersTest`. `QuorumModelTest` has the event `UNNAME`, and finds no fork with it. It already allowed a naming to come late.

## Cost

An addition takes one more round trip.

## A voter that copies a checkpoint

Its part in Raft was suspended, so a roll call waited for the whole copy. But a vote and an acknowledgement need only the log, which ends at or after every commit that the voter has acknowledged.
When an unverified candidate calls, an unverified voter now takes its log back from the spool, and follows as any other does (`Attendance`). It may not know the members, so it neither campaigns nor becomes verified.
It goes back to spooling 10 s after the last message from an unverified voter. The copy goes on throughout.

No quorum rule or message changed, and `QuorumModelTest` already lets any node put off campaigning and verification. `CopyingVoterTest` has the stories.

Two other forms were dropped on paper. Excusing the voter from storing the winner's entries needs a new quorum rule, close to `MOST_OF_THE_ROLL_COMMITS`, which forks.
Letting a verified voter answer as if it were unverified would let a leader name a superseded start, which forks too.

## What remains

- A power cut within 10 s of the death of a newcomer that had caught up still needs it, or `--trust-disk`. `NewcomersTest.oneThatDiedJustBeforeIsNotWaitedFor` is expected to fail. No rule for the roll call can be safe here.
  Take voters A, B and C, whose logs end with the naming of N. In another run, A, B and N go on without C, promote N and then M, and take writes. A and B then go back to their disks of the naming, which is two of five, and within the assumptions.
  If their configurations are read-only, A, B and C are the same in both runs, and electing one of them loses those writes. From two voters to three, one old disk is enough.
- The cluster still waits for the copy of a voter that is verified, because it only fell behind and kept its power while most others rebooted. `CopyingVoterTest.oneThatIsStillVerifiedAnswersWhenTheOthersReboot` is expected to fail.
  It could draw a new start id, but an ordinary failover might then lack a majority. The cluster also waits if the copying voter has the longest log, or if no log reaches back to its spool.
