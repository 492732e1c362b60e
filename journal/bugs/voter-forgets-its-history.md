# A voter forgets its history until its store flushes

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the safety promises
- **Cases:** safety/voter-of-earlier-history-overwrites-new-one, safety/voter-of-earlier-history-wipes-running-voters-logs, safety/voter-left-out-of-second-restore-undoes-it

## How it showed

A backup was restored twice with one configuration. One voter then came back on its disk from the first attempt, with a higher term. It was elected, and the
two sound voters replaced or dropped their logs, with 20 acknowledged objects. A voter that was left out of the second restore undid it in the same way.

## Cause

`HistoryFence` took the history from the applied state. Stores keep no write-ahead log, so after a crash a young voter had none: it named none, and
admitted all. A voter that has just been restored has none either, and counted as whole in the old voter's roll call.

## Fix

1. A voter saves the history beside its term and vote as soon as it knows that the entry naming it is committed. Until that is saved, a follower acknowledges
   nothing and a leader commits nothing. A write's `Append` carries that commit, so a majority have kept the history of every write.
   `upgrade` logs the history among writes, so there the leader commits nothing past it until a quorum has reported that commit. A listener takes it from its log.
2. Every Raft message says which history its sender's log holds, committed or not. A voter that has kept another gives it no vote, takes no entries from it, and
   ignores the term of its requests. Such a log lacks a committed entry, so this refuses only what Raft would within one history.
3. A voter with no membership at all, whose disk never ran under the start id that the log names for it, was created again. A candidate counts it as lost.
   One such voter is healed; a majority stops the cluster, and `status` names the voter that was left out.

## Wrong guesses

- Taking the history from the log's newest membership. An uncommitted id would bind its holder, though the next leader may draw another.
- Flushing the store when the history is applied. A damaged store would still forget it, and acknowledgements would wait for a flush.
- Having a newly created voter ignore every history. An image of a disk from just before the first election would then never be healed, against P6.
- Counting every voter without a membership as lost, since a first commit needs all voters. With `--trust-disk` it does not. Seed 34424, one in 200,000, then stopped
  for good: two founders had not stored the first entry yet, and a third lost its disk.

## Tests

`VoterOfAnotherHistoryTest`, and `OperatorsRequestsTest.noWriteCommitsAfterAnUpgradeUntilAMajorityHasKeptTheHistory`.

## Cost

One small sync in a voter's life. Writes pause once for up to three heartbeats at `upgrade`. About ten bytes in each Raft message. The two new fields are ignored by 0.2.0, so there is no new format.

## What remains

A disk on which 0.2.0 was killed before its first flush has kept no history. Voters that have kept one refuse it, though its higher term costs one election, and its
log is then replaced. Voters that had just been restored would follow it, because rule 3 at first applied only to a candidate that had kept a history.
We had thought that such a disk could not be told from a first election that was cut short. It can: there, the blank voters still have the start ids that the log names (`RollCall.wasCreatedAgain`).
`VoterOfAnotherHistoryTest` has both cases, and `QuorumModelTest` forks with `EXCUSES_A_NEW_FOLDER`. A voter that still runs 0.2.0 lacks all three rules.
