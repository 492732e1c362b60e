# Faults known from other systems

This entry lists thirty-five faults from public reports about other replicated logs, and the tests that would catch each fault here. "The simulator" means
the random runs of `SeedsTest`, and P1 to P6 name [the promises that its checkers test](../docs/internals/testing.md). Names in lower case,
such as `old-disk`, are faults that `quarry-meta faults` injects.

## Reads

| # | Fault | Test, or why it cannot happen |
|---|---|---|
| 1 | Late replies to an earlier check release a later read. | `QuorumGathererTest.aReplyToAnEarlierCheckSaysNothingAboutALaterOne`, `ReadGateTest.aReadNeverJoinsACheckInFlight`. The simulator checks P2 with replayed messages. |
| 2 | A new leader answers before its first commit. | The simulator checks P2. See also `LeadershipTest.aSoleVoterRestartsAndAnswersItsListener`. |
| 3 | After a handover, one index is checked and another returned. | There is no fast path. The simulator checks P2 with handovers and stalled disks. See also `LeadershipTest.leadershipMovesToTheNamedVoterUnderLoad`. |
| 4 | Non-voters are counted toward a quorum. | `LeadershipTest.aLeaderCutOffWithEveryListenerServesNothingAndIsReplaced`, `QuorumTest`; `leader-with-listeners` |
| 5 | A lease outlives a pause or a clock step. | There are no leases. See `LeadershipTest.aSuspendedLeaderWhoseClocksHideThePauseGivesNoStaleAnswer`. |
| 6 | One read sees a write, and a later read does not. | The simulator checks P2 while applies are stalled. It requires every committed entry, whether or not the entry was acknowledged. |
| 7 | A deposed leader answers by itself. | A leader's reads pass the same gate as a listener's reads. The tests of faults 4 and 5 cover this. |
| 8 | A sole voter's shortcut is wrong after a restart. | There is no shortcut. See `LeadershipTest.aSoleVoterRestartsAndAnswersItsListener`. |
| 9 | A check is lost in a change of leader. | `ReadCheckTest.aReadParkedByTheLeadersDeathIsAnsweredByItsSuccessor` |
| 10 | A lagging replica holds reads for ever. | `ReadCheckTest.aListenerThatCannotApplyRefusesItsParkedReadsButStillAnswersItsChildren` |

## Applied index and data

| # | Fault | Test, or why it cannot happen |
|---|---|---|
| 11 | The stored index runs ahead of the data. | The index and the data reach the store in one write. The simulator checks P6, and `kill-some` and `kill-all` test real processes. |
| 12 | The stored index falls behind, so a batch applies twice. | `WritePipelineTest.aRepeatedPayloadStopsTheReplica`, `OperationsTest.aRollingRestartUnderLoadFailsNoRequest`; `stop-all` |
| 13 | A failed apply counts as applied. | `ApplyThreadTest.nothingCountsAsAppliedFromTheBatchThatFailedOnward` |
| 14 | A refused write leaves a hole that stops progress. | Refusals are entries like any other. See `ViewsTest.entriesThatChangeNothingStillAdvanceEveryView`. The simulator checks progress. |

## Change streams and mirrors

| # | Fault | Test, or why it cannot happen |
|---|---|---|
| 15 | A view misses a batch across a crash. | `KillTest.everyViewStaysExactThroughBuildingFollowingAndRebuilding`. The simulator checks P4. |
| 16 | The client drops the signal to resynchronise. | `OperationsTest.aCursorAtEitherEndOfTheLogGetsItsDeleteOrAnErrorAndNeverAGap` |
| 17 | A slow watcher silently skips compacted entries. | The reader holds the cursor, and nothing is queued for it. See the test of fault 16, and `FaultTest.behindCompactionTheOldRowsStayReadableUntilTheNewAreSwappedIn`. |
| 18 | A delete is lost where the log is trimmed. | The test of fault 16 trims the log at a delete, before and after a restart. |
| 19 | Installing a checkpoint disturbs subscribers. | `FaultTest.buildsAndFollowsWhileListenersDieLagAndInstallSnapshots`. The simulator checks P4. |
| 20 | A relay misses an entry during its own catch-up. | Children are fed from the log, not from a queue, and they verify the hash chain. The simulator checks P6. |
| 21 | The log on disk and its cached tail do not meet. | `FileLogTest.oldEntriesLeaveMemoryAndAreReadFromDisk`. The simulator checks P6 with small caches, including caches that hold no entry. |

## Checkpoints

| # | Fault | Test, or why it cannot happen |
|---|---|---|
| 22 | Catch-up never ends, or holds the log without limit. | `CatchUpTest.oneCheckpointIsEnoughForAListenerAlthoughItOutlastsTheLog`, `CatchUpTest.aSourceGoesOnCompactingWhileItsReceiverIsStalled` |
| 23 | Installing a checkpoint is not crash-safe. | `FileCheckpointsTest.aPowerCutAtAnyStepLeavesTheOldStateOrTheNewAndTheCopyCanFinish` |
| 24 | A partial transfer gets stuck. | `CatchUpTest.aReceiverThatCrashesGoesBackToItsSource`, `CatchUpTest.aReceiverWhoseSourceDiesFindsAnother`, `CatchUpTest.aCorruptedCopyIsNeverInstalled` |
| 25 | Installing a checkpoint drops valid entries, or keeps conflicting entries. | The log is kept exactly when it holds the checkpoint's hash. The simulator checks P1, P6 and progress. |

## Membership

| # | Fault | Test, or why it cannot happen |
|---|---|---|
| 26 | A non-voter campaigns. | Listeners contain no Raft. A joining member may campaign, but its vote is not part of any majority, and it hands leadership over. See `QuorumTest`, `MembershipTest`. |
| 27 | A promoted node will not vote. | `MembershipTest.aVoterThatHasNotHeardOfItsPromotionStillVotes` |
| 28 | An isolated leader shrinks the group. | `MembershipTest.anIsolatedLeaderCannotShrinkTheClusterToItself` |
| 29 | A node wins under an old membership. | A membership takes effect when it is appended, not when it is applied. The simulator checks P6 with random changes of membership. See also `ReplicationRulesTest.theMembershipDoesNotChangeBeforeTheLeadersFirstCommit`, `DistrustedDisksTest.oldDisksAndAStaleLeaderCannotReviveAnOldMembership`. |

## Disks and networks

| # | Fault | Test, or why it cannot happen |
|---|---|---|
| 30 | A sync succeeds after one has failed. | `FileLogTest.afterAFailedSyncNothingIsAcknowledgedEvenIfTheNextWouldSucceed`, `OperationsTest.aLeaderThatCannotWriteStopsAnsweringAndReturnsByItselfOnceItCan`; `full-disk` |
| 31 | A write is acknowledged before it is durable. | The simulator checks P1. See also `LogPowerCutTest.everyPowerCutKeepsWhatWasAcknowledged`; `power-cut` with `--volumes`. |
| 32 | Damage on a minority spreads. | `DistrustedDisksTest.aHarmedVoterAndTwoThatMissedAWriteElectNobody`; `amnesia`, `old-disk`, `flipped-bits` |
| 33 | A leader's disk stalls. | `LeadershipTest.aLeaderWhoseDiskStallsGivesWay`, `LeadershipTest.aLeaderThatCannotReadItsStateGivesWay`, `LeadershipTest.aLeaderThatCannotApplyGivesWay`; `stall-leader` |
| 34 | One cut link causes endless elections. | `LeadershipTest.aLeaderWithAMajorityStaysWhicheverSingleLinkIsCut`; `partial` |
| 35 | A leader that cannot commit blocks its successor. | `LeadershipTest.aLeaderLeftWithOneFollowerDoesNotBlockItsSuccessor`, `LeadershipTest.aLeaderThatCanOnlySendDoesNotBlockItsSuccessor` |

## Faults that operators report

Most of these tests use real processes, so they run only with `-Pslow`.

| Fault | Test |
|---|---|
| The client clashes with its host's libraries, or changes the JVM's settings. | `.ci/spark`, `.ci/release`; `ArchitectureTest.theClientChangesNoSettingOfItsHostsJvm` |
| A call outlives an interrupt, its deadline or `close()`. | `StuckClientTest` |
| Refused writes are reported as unknown. | `WriteRoutingTest.pipelinedWritesThatAFormerLeaderRefusedAreNotInDoubt` |
| Short jobs evict busy sessions. | `WriteSessionsTest.aNewLeaderEvictsTheLongestIdleAndNotTheOldest`, `ClosedClientTest.closingAClientFreesItsWriteSession` |
| An address is mistaken for a node's identity. | `AddressesTest`, `WriteRoutingTest.aConnectionThatReachedAnotherNodeIsNotKept` |
| A host name has several addresses, no address or a new address. | `AddressesTest.aRollingRestartOntoNewAddressesFailsNoCall` |
| A connection goes silent, or a leader's clock refuses every certificate. | `SilenceTest`, `PostgresTest.aReaderGivesUpASilentConnectionButWaitsForAQueryThatIsAlive` |
| Disks of equal size fill together, or a hardened container stops a node. | `SmallDiskTest`, whose nodes run as another user on a read-only root |
| A node deletes files that are not its own. | `ReplicaStorageTest.somebodyElsesFolderIsRefusedEveryTimeAndLeftAlone` |
| SIGTERM drops requests, the busiest caller cannot be found, or the authority cannot be replaced. | `OnCallTest` |
| A custom view stops the others, or the billing export. | `DefinitionTest.aKeyThatAViewFailsOnIsNamedAndStopsNoOtherView`, `LedgerviewProcessTest` |
| Keys cannot be read as text in SQL. | `PostgresTest.keysCanBeReadAsTextAndTextStaysTextInAStatement` |
