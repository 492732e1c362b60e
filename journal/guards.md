# Do the tests bite?

Each guard below was removed by itself, in a scratch copy, and the tests were run. No such switch is in the product. The
runs were at b066fd0, except the three marked †, which were just after a41ef8a.

"Seed" is the first of the 2,000 default simulation seeds that failed, with its checker; a dash means that all passed. "Scripted test" names one that failed. Where a guard lies outside the `raft` package, its own module's unit tests were
not run, so a blank there means only that no scripted simulation caught it.

## Reads

| Guard removed | Seed | Scripted test |
|---|---|---|
| A read may join a check in flight | 0, P2 | Most |
| A check needs no quorum | 40, P2 | `LeadershipTest.aLeaderCutOffWithEveryListenerServesNothingAndIsReplaced` |
| Replies to earlier checks count | 56, P2 | The same |
| Voters in a later term count | 80, P2 | |
| Replies to an earlier run of the asker count † | - | `ReadCheckTest.aReplyToAnEarlierRunOfTheListenerReleasesNoRead` |
| A leader answers before its first commit | 9, P2 | `LeadershipTest.aSoleVoterRestartsAndAnswersItsListener` |
| No lag limit | 5, P5 | `ReadCheckTest.aListenerThatIsCutOffRefusesEvenStaleReadsOncePastItsLimit` |
| A session's index is ignored | 0, P3 | `MembershipTest.twoVotersAreReplacedUnderLoadOneOfThemTheLeader` |
| Staleness ignores the wall clock | 51, P3 | |

## The read path and histories

These runs were at 407fe45, with seeds 0 to 299. The seed is one that failed, not always the first. No random seed makes
a second history, so those guards were left to scripted tests.

| Guard removed | Seed | Scripted test |
|---|---|---|
| A scan without a pin needs no check | 75, P2 | `ReadPathTest.aDefaultReadWaitsForACheckThatStartsAfterIt`, `FreshnessTest` |
| A read of changes needs no check | 79, P2 | The same |
| A parked read asks for no check | - | `ReadPathTest.aDefaultReadWaitsForACheckThatStartsAfterIt` |
| A pinned read may be below `minIndex` | - | `ReadPathTest.aPinnedReadNeedsNoCheckButKeepsToItsSessionAndTheLagLimit`, `FreshnessTest` |
| One verdict covers a later ticket | 82, P2 | `ReadPathTest.aReadThatArrivesDuringACheckIsNotReleasedWithThoseBeforeIt` |
| One verdict covers another session | - | `ReadPathTest.aStaleReadKeepsToItsBoundAndItsSession` |
| Parked reads have no timer | - | `ReadPathTest.aParkedReadIsRefusedInTimeThoughTheCoreThreadIsStuck` |
| Parked reads have no bound | - | `ReadPathTest.pastItsBoundTheQueueRefusesAtOnce` |
| A held read outlasts the lag limit | - | `FairShareTest.aReadThatIsHeldPastTheLagLimitIsRefused` |
| A caller that reads no replies gets work | - | `FairShareTest.clientThatDoesNotReadGetsNoWorkUntilItDoes` |
| A connection has no window | - | `FairShareTest.largePagesNarrowTheWindowAndEveryReadIsStillAnswered` |
| A waiting poll outlasts the lag limit | - | `ChangeFeedTest.aPollThatWaitsPastTheLagLimitIsRefused` |
| So does one that waits for the disk | - | `ChangeFeedTest.aPollWhoseDiskTakesPastTheLagLimitIsRefused` |
| A page goes past the applied index | 5, P6 | `ChangeFeedTest.everyPageAndPinNamesItsPlaceInTheHistory` |
| Compacted entries are skipped | 26, P4 | `ChangeFeedTest.entriesThatHaveLeftTheLogAreNeverSkipped` |
| A cursor ahead of the node forces no check | - | `ChangeFeedTest.aCursorBeyondThisNodeWaitsForACheckAndIsThenServedOrRefused` |
| A cursor ahead of the cluster is served | - | The same |
| Waiting polls have no bound | - | `ChangeFeedTest.pastItsBoundTheFeedRefusesAtOnce` |
| A cursor's hash is ignored | - | `ChangeFeedTest.aCursorWithAnotherHashIsRefusedEvenWithoutAHistoryId` |
| A read's history id is ignored | - | `ReadPathTest.anotherHistoryIsRefusedOnceACheckHasShownThatThisNodeIsCurrent` |
| It is refused without a check | - | The same |
| Messages of another history are taken | Not run | `TwoHistoriesTest.itServesNothingAndKeepsItsData` |
| A replica without an id takes any history | Not run | The same |
| A parent's `DIVERGED` is ignored | Not run | The same |
| A replica without an id takes no history | Not run | `TwoHistoriesTest.aListenerThatMissedTheUpgradeIsOfTheSameHistory` |
| A check may name less than was applied | Not run | `TwoHistoriesTest.withoutAnIdItStillKeepsItsDataOnceTheNewLogHasPassedIt` |
| A listener that has diverged goes on following | Not run | The same |
| A restart point may have an earlier term | Not run | `TwoHistoriesTest.withoutAnIdALaterTermThanTheVotersShowsAnotherHistory` |
| A backed-up listener acknowledges its feed | Not run | `StalledLogTest.aListenerTakesNoMoreAndRefusesReadsUntilItsDiskIsBack` |
| It looks for another parent | Not run | The same |
| A backed-up leader goes on applying | Not run | `StalledLogTest.aLeaderLeavesWritesUnappliedSoThatItsPipelineFills` |

All 31 are caught, but random seeds caught only 5 of the 21 that they ran against. They make no pinned reads, and a wait
seldom crosses the lag limit.

## Replication and elections

| Guard removed | Seed | Scripted test |
|---|---|---|
| A follower acknowledges before its sync | 0, P1 | Most |
| A leader counts itself before its sync | 1, P1 | Most |
| A member that does not vote is counted | 9, P1 | `QuorumTest` |
| A sync covers entries that replaced truncated ones | - | `ReplicationRulesTest.aSyncThatBeganBeforeATruncationDoesNotCoverTheNewEntries` |
| Counting copies commits an earlier term's entry | - | `ReplicationRulesTest.anEntryOfAnEarlierTermIsNotCommittedByCountingCopies` |
| The hash chain is not checked | - | `ReplicationRulesTest.anEntryThatBreaksTheHashChainIsNotTaken` |
| A vote is sent before it is saved | 0, P6 | Most |
| A candidate leads before its own vote is saved | 710, P6 | `VotingRulesTest.aCandidateLeadsOnlyOnceItsOwnVoteIsSaved` |
| A vote ignores the candidate's log | 0, progress; 1, P6 | `DistrustedDisksTest.aHarmedVoterAndTwoThatMissedAWriteElectNobody` |
| Votes from another campaign count | 187, P6 | `VotingRulesTest.aPreVoteIsNoVote` |
| Pre-votes are granted despite a live leader | - | `LeadershipTest.aLeaderWithAMajorityStaysWhicheverSingleLinkIsCut` |
| A leader without a quorum stays | 145, progress | `LeadershipTest.aLeaderThatCanOnlySendDoesNotBlockItsSuccessor` |
| A leader with a stalled disk stays | - | `LeadershipTest.aLeaderWhoseDiskStallsGivesWay` |
| Timers count a pause | - | `LeadershipTest.aPauseOfEveryVoterAtOnceCausesNoElection` |
| The log is compacted past what is flushed | 30, progress | |
| Directories are passed down without limit † | - (500 run) | `RelayTreeTest.aFloodOfDirectoriesIsNotPassedOn` |

## Disks and membership

| Guard removed | Seed | Scripted test |
|---|---|---|
| A disk with no mark is trusted | 53, P6 | `DistrustedDisksTest.aHarmedVoterAndTwoThatMissedAWriteElectNobody` |
| A voter is verified before its entry commits | - | `VotingRulesTest.aVoterIsVerifiedOnceTheEntryThatNamesItIsCommitted` |
| A voter counts under any start id | - | `VotingRulesTest.aVoteCountsOnlyUnderTheStartIdThatTheLogNames` |
| A vote is for any start of the candidate | - | `VotingRulesTest.aVoteIsForOneStartOfTheCandidate` |
| Replies to an earlier start count | - | `VotingRulesTest.aVoteThatAnswersAnEarlierStartIsDropped` |
| A follower's old acknowledgements outlive its start | - | `ReplicationRulesTest.aFollowersNewStartOwesNothingToItsOldAcknowledgements` |
| A late reply may bring back an earlier start | - | `ReplicationRulesTest.aLateReplyDoesNotBringBackAFollowersEarlierStart` |
| "Every voter" ignores the configuration | - | `DistrustedDisksTest.oldDisksAndAStaleLeaderCannotReviveAnOldMembership` |
| "Every voter" waits for the one just removed | 233, progress | `DistrustedDisksTest.aPowerCutDuringARemovalDoesNotStrandTheCluster` |
| A majority known to be lost may go on | - | `DistrustedDisksTest.aClusterRefusesToGoOnWhenAMajorityIsKnownToHaveLostData` |
| `--trust-disk` applies to a lost disk | 18, progress | `DistrustedDisksTest.anEmptiedDiskCannotBeTrustedEvenAfterAnotherRestart` |
| Two membership changes at once | 229, P6 | `MembershipTest.anIsolatedLeaderCannotShrinkTheClusterToItself` |
| A change before the leader's first commit | - | `ReplicationRulesTest.theMembershipDoesNotChangeBeforeTheLeadersFirstCommit` |
| A new voter that is being removed does not campaign | 387, progress | `MembershipTest.aLeavingMemberThatAloneHoldsItsOwnRemovalStillCampaigns` |

## Writes and views

| Guard removed | Seed | Scripted test |
|---|---|---|
| A leader decides before it has applied its log | 1, P6 | Several |
| A pending effect is forgotten while an older read is undecided | 1, P6 | Several |
| A retry is decided again | 6, P7 | |
| The client forgets that an attempt may have happened | 6, P7 | |
| A view being built applies changes to keys not yet scanned † | 128, P4 | Not run |

## The write path

These 27 were removed just before 8672ef1, except the five marked ‡, which were just after 2ef9f63. "Seed" is the first of 1,000 that failed; it is blank
where the seeds were not run, mostly because they have no credentials, classes or checker for it.

| Guard removed | Seed | Scripted test |
|---|---|---|
| The forwarder sets no bound | - | `LateWritesTest`, and the fault `held-writes` |
| The leader ignores a bound that has passed | 354, P7 | `DecideByTest.theBoundIsJudgedAtTheDecisionAndNotOnArrival` |
| A time on another leader's clock is trusted | - | `DecideByTest.anotherLeadersTimeIsNeverTrusted` |
| Bounds ignore jumps of the wall clock | - | `LateWritesTest.aWriteThatWaitedAtASuspendedLeaderIsRefused` |
| Bounds leave no margin for drift | - | `WriteRoutingTest.aBoundLiesBeforeTheDeadlineOnTheLeadersClock` |
| 504 comes before the deadline | - | `WriteRoutingTest.aBoundedWriteIsNotCalledUnknownBeforeItsDeadline` |
| A stopping node does not wait for its forwarded writes | | `ForwarderTest` |
| A new session is tried while a former leader may still answer | - | `WriteRoutingTest.aFormerLeadersLateAnswerIsHeededBeforeANewSessionIsTried` |
| A former leader's "unknown" is forgotten | - | The same |
| A write that went to a former leader is in doubt at once | | `WriteRoutingTest.pipelinedWritesThatAFormerLeaderRefusedAreNotInDoubt` |
| Any credential may use a session | | `WriteSessionsTest.anotherCredentialCannotVoidAWriteEvenUnderANewLeader` |
| A new leader evicts the oldest session | | `WriteSessionsTest.aNewLeaderEvictsTheLongestIdleAndNotTheOldest` |
| Level 2 is logged at level 1 | 126, P6 | Several |
| Stepping down answers nobody ‡ | - | `WritePathTest.steppingDownAnswersWhatWasProposedAndWhatWasHeldBack` |
| Stepping down leaves batches to their pace ‡ | - | The same |
| The queue before the decider is unbounded | | `WritePathTest.writesThatPileUpBeforeTheDeciderAreRefusedAtOnce` |
| Old records that writes have read are unbounded ‡ | | `WritePipelineTest.shortBatchesOfLargeRecordsAreRefusedOnceTheyFillTheLeadersMemoryButTheFirstGoesOn` |
| That bound stops the first round too ‡ | | The same |
| Retries' reads of the log are unbounded | | `WritePathTest.onlySoManyRetriesWaitForTheDiskAndTheRestAreNeverToldThatNothingHappened` |
| A retry gets another write's displaced records ‡ | 61, displaced records | `WritePathTest.aRetryFindsItsOwnRecordAmongTheWritesOfOneEntry` |
| A rename onto itself displaces its own record | | `WriteRulesTest.previousIsWhatEachOperationDisplacedLessItsBody` |
| The survey of classes misses an object that moves | | `StorageClassesTest.anUpgradedClusterKnowsEveryStoredClassEvenOfAnObjectThatMovesBehindTheSurvey` |
| Classes are refused before the survey ends | | The same |
| The leader goes by its own clock | | `LogTimeTest.theLeadersClockIsOutvotedAndNamed` |
| Of two clocks, the lower wins | | `LogTimeTest.ofTwoClocksThatAreLeftTheWrongOneIsIgnoredFromANewLeadersFirstWrite` |
| Readings of clocks never grow old | | `VoterClocksTest.aJumpOfBothOfTheLeadersClocksHoldsTheTimeUntilOthersAreHeard` |
| `reset-time` needs no majority | | `VoterClocksTest.aClockThatCreepsAheadIsDroppedThoughOnlyOneOtherIsLeft` |

Three of these failed none of the scripted tests at first: both about stepping down, and the retry's. Their tests were
written afterwards. The seeds caught only 3 of the 12 that they were run on.

## The budget for callers

These 37 were removed at 96cee808, with seeds 0 to 499. The seed is one that failed, not always the first. Tests marked § were written
afterwards, and run against the same removals.

| Guard removed | Seed | Scripted test |
|---|---|---|
| A pool has no ceiling | 285, P9 | None finishes: they fill a pool until it refuses |
| Large holders may take the last of a pool | - | `BudgetTest.largeHoldersLeaveRoomForSmallOnesAndAllKeepTheirAllowance` |
| A connection may take more than its share | - | `BudgetTest.aGreedyConnectionGetsAQuarterAndLeavesRoomForOthers` |
| A connection has no allowance | 4, P9 | `BudgetTest.largeHoldersLeaveRoomForSmallOnesAndAllKeepTheirAllowance` |
| An idle connection keeps what it drew | 62, progress | `BudgetTest.randomCallersNeverExceedItAndGiveEverythingBack` |
| A whole frame is not paid for | 23, P9 | `ClientChannelTest.readingStopsBeforeAFastClientHasToBeRefused` |
| Fields are not weighed | - | `ClientChannelTest.aFrameOfVeryManyEmptyPartsIsRefusedUnparsed` |
| A closed connection keeps its half-read frame | 30, progress | `ClientChannelTest.aFrameWithoutRoomIsRefusedUnderItsIdAndNotKept` |
| An answered request is not given back | 62, progress | `ClientChannelTest.readingStopsBeforeAFastClientHasToBeRefused` |
| A frame that is read past loses its id | 65, P9 | `ClientChannelTest.aFrameWithoutRoomIsRefusedUnderItsIdAndNotKept` |
| A connection that holds its share is still read | - | `ClientChannelTest.readingStopsBeforeAFastClientHasToBeRefused` |
| No limit on requests in flight | - | `ClientConnectionTest.readingStopsAtTheLimitOfRequestsInFlight` § |
| A caller with unread replies is still read | - | `ClientConnectionTest.aCallerThatTakesNoRepliesIsNotReadAndGetsNoWorkUntilItDoes` § |
| Reading does not resume after an answer | 4, progress | `ClientChannelTest.readingStopsBeforeAFastClientHasToBeRefused` |
| Held reads do not resume | 201, progress | `ClientConnectionTest.aCallerThatTakesNoRepliesIsNotReadAndGetsNoWorkUntilItDoes` § |
| Held reads stay after a close | - | `ClientConnectionTest.theHeldReadsOfACallerThatHasGoneEndWithoutWork` § |
| A write's outcome may give way to a refusal | - | `ClientChannelTest.withoutRoomAReadIsRefusedButAWriteStillLearnsItsOutcome` |
| A read whose reply does not fit gets none | 79, progress | `ClientChannelTest.withoutRoomAReadIsRefusedButAWriteStillLearnsItsOutcome` |
| An outcome that finds no room leaves the connection open | - | `ClientConnectionTest.aWriteWhoseOutcomeFindsNoRoomClosesTheConnection` § |
| Replies are given back before they are sent | - | `ClientConnectionTest.aReplyKeepsItsMemoryUntilTheSocketHasTakenIt` § |
| Sent replies are not given back | 4, progress | `ClientConnectionTest.aReplyKeepsItsMemoryUntilTheSocketHasTakenIt` § |
| Large replies reserve no room | - | `ClientConnectionTest.aListHasRoomForItsLargestReplyBeforeItIsBuiltAndKeepsOnlyWhatItUsed` § |
| Replies are built for callers that have gone | - | `ClientConnectionTest.theHeldReadsOfACallerThatHasGoneEndWithoutWork` § |
| A read that waited outlasts the lag limit | 193, P5 | `FairShareTest.aReadThatIsHeldPastTheLagLimitIsRefused` |
| Reservations take no turns | - | `BudgetTest.connectionsTakeTurnsAtLargeRepliesHoweverManyEachAsksFor` |
| Nobody wakes the line for room | - | `BudgetTest.connectionsTakeTurnsAtLargeRepliesHoweverManyEachAsksFor` |
| A read waits for room without limit | - | `BudgetTest.aReadThatFindsNoRoomForTwoSecondsIsRefused` |
| A closed connection stays in line | - | `ClientConnectionTest.aListThatWaitsForRoomEndsWhenItsCallerGoes` § |
| The unused part of a reservation is kept | 94, progress | `BudgetTest.randomCallersNeverExceedItAndGiveEverythingBack` |
| A transfer has no time limit | - | `BudgetTest.aReaderThatTricklesIsClosedAndOneThatKeepsUpIsNot` |
| A stalled holder is never closed | - | `BudgetTest.whileOthersWaitAStalledReaderIsClosedAndOneOnASlowLinkIsNot` |
| A half-sent frame is not timed | - | `ClientConnectionTest.aFrameThatIsLeftHalfSentClosesTheConnectionAfterAMinute` § |
| Connections without a credential have no limit | 65, P9 | `BudgetTest.strangersPushOutTheirOwnOldestAndNeverAClient` |
| Clients may take every connection | 17, P9 | `BudgetTest.aCallerWithEveryConnectionMakesWayForOtherCallersAndForNodes` |
| A closed connection is still counted | 62, progress | `BudgetTest.randomCallersNeverExceedItAndGiveEverythingBack` |
| A stopping node takes new requests | - | `ClientConnectionTest.aStoppingNodeRefusesNewRequestsAndAnswersEarlierOnes` § |
| A stopping forwarder takes new writes | - | `ForwarderTest.aStopWaitsForForwardedWritesAndRefusesNewOnes` |

The seeds caught 16, and 10 failed nothing at first. The seeds see memory that is overdrawn or never given back, and callers that are never answered.
They don't judge fairness or how soon a slow caller is closed, and their workers take no time, so they miss a reply built without room. The HTTP front
ends' own guards were not removed.

## Outside the simulator

| Guard removed | Caught by |
|---|---|
| The log is never synced | `LogPowerCutTest.everyPowerCutKeepsWhatWasAcknowledged` |
| Storage calls a disk with no mark current | `ReplicaStorageTest.afterAMachineRestartTheDiskIsUnprovenUntilANewStartIsSaved` |
| A view's index is committed apart from its rows | `KillTest.everyViewStaysExactThroughBuildingFollowingAndRebuilding` |
| A view's commit does not compare its index | `FaultTest.twoMirrorsShareADatabaseWhileEachInTurnIsPaused` |

## What this taught

All 48 are caught now, but one was not. Accepting replies to an earlier run of a listener failed one seed in 2,000 at
first, and none after the simulator changed, so it got a scripted test. The first draft of that test passed without the
guard too, because it forged a reply with the wrong term. Only removing the guard again showed it.

Random runs miss 17 of the 44 guards that they could see, within the default seeds. About half are the finer rules about start
ids, which need a rollback, a delayed message and an election to line up. So a clean sweep says little about those rules,
and their evidence is the scripted tests, which play the bad schedule message by message.
