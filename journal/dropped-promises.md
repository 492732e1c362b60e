# Promises that the manual had weakened or dropped

A model-run comparison of the manual of 0.4.0 with earlier ones found 25 promises that had been weakened or dropped, and 23 contradictions.
A shorter manual must not promise less by accident. So a dropped promise is restored if it still holds and a test guards it.

For a dropped promise, the verdict comes from reading the code or the test. For a weakened one, the test was found by its name, and guards today's wording.
No guard was removed to see its test fail.

| Id | The earlier promise | Does it hold? | Test |
|---|---|---|---|
| P5 | A cut-off node refuses reads of every kind | Default reads at once, and the others after its lag limit | `ReadSchedulerTest.pastTheLagLimitNoBoundIsEnough`, and the checker `LagLimit` |
| W2 | A batch has up to 1,000 operations | Only within 12 MiB | `WriteWeightTest.aBatchThatIsTooHeavyChangesNothingAndItsHalvesAreAccepted` |
| W8 | A write that got 503 did not happen | For that attempt. An earlier one may have happened | The checkers `ExactlyOnce` and `WritesOnce` |
| W7, R8, CS1 | Any caller gets displaced records, full scans and changes | Not where blobs are shared, unless it opts in. An older collector would free live data | `CopyInterfacesTest.whatCouldMisleadAnOlderCollectorNeedsTheObjectModel` |
| M10 | One cut link does not unseat a leader, and an isolated leader cannot shrink the cluster | Yes. **Restored** to the failover page and the runbook | `LeadershipTest.aLeaderWithAMajorityStaysWhicheverSingleLinkIsCut`, `MembershipTest.anIsolatedLeaderCannotShrinkTheClusterToItself` |
| M14 | Old disks cannot revive a smaller cluster | Not if `node.json` is as old, and no node with later writes is reachable | `VoterChangesTest.aSoleVoterTakesASecondOnlyOnceItsOldImagesAreVouchedFor`, `CommitEvidenceTest.oldImagesAreRefusedForAVoterThatWasAddedSince` |
| M18 | A copy resumes after a crash on either side | Not if the receiver turns to another source, or a follower had converted the copy | `CatchUpTest.aReceiverThatCrashesGoesBackToItsSource`, `CatchUpTest.aReceiverWhoseSourceDiesFindsAnother` |
| C1 | The client changes no JVM setting | Yes. **Restored** to the client guide | `ArchitectureTest.theClientChangesNoSettingOfItsHostsJvm`, which does not read Netty or protobuf |
| C5 | `close()` returns after a second | **Restored** without the time: a callback cannot hang it | `StuckClientTest.closeReturnsAndEndsEveryCallWhileACallbackBlocks`. It allows 30 s, so **no test guards the second** |
| C9 | Overloaded listeners send no read to a voter | Unless half of the listeners are down or have just returned | `OverloadTest.refusalsForLoadAreWaitedOutAndNotTakenToTheVoters` |
| J8 | A connection with over 64 waiting requests is closed | No. The node stops reading from it instead, and answers every request | `HttpBudgetTest.pipelinedRequestsWaitAsBytesAndAreAllAnswered` shows the opposite, with 300 |
| S14 | The proxy sends plain HEADs and listings to listeners | Only for complete buckets. Elsewhere a listener's 404 could be wrong | `ProxyTest.listenersAnswerForABucketOnlyWhileItIsMarkedComplete` |
| CS10 | The example store collects any bucket | No. It needs `countBlobs` | None for the earlier promise. `ObjectStoreExampleTest` covers today's store |
| L8 | `verify` exits with 0 only if every row was compared | Yes. **Restored** to the Ledgerview guide | `AuditTest.aCutIsRefusedWhenItCannotBeExact`, `LedgerviewCommandsTest.noCommandPassesABadDatabase` |
| L9 | Commands fail on totals that are impossible, missing or beyond the log | Yes, though the last needs a cluster that answers. **Restored** to the Ledgerview guide | `DamageTest.impossibleTotalsAreRefusedEvenWithoutAChecksum`, `LedgerviewCommandsTest.noCommandPassesABadDatabase` |
| L16 | On SIGTERM the mirror empties the `-wal` file | Unless a write has failed, or a reader has a transaction open. **Restored** with those limits | `SqliteFileTest.aStoppedMirrorsFileIsWholeAloneThoughAnotherProgramHasItOpen`, which closes the mirror and sends no signal |
| BI2 | Closed periods' rows never change | Only a complete period's amounts. A filled gap or a wrong clock changes `complete` | `SeededPeriodsTest.periodsEqualTheModelOrSayThatTheyAreIncomplete` |
| BI6 | A period in a gap has a row for each bucket known before or after | **Restored** for a bucket that is known on both sides. `Meter` also keeps one that vanished | `PeriodsTest.withoutAnArchiveTheTouchedPeriodsCountOnlyWhatWasSeen`. **None was found** for a bucket on one side only |
| O3 | A cut backup goes on at the same index | Only within ten minutes, once it has begun the final file. **Restored** with that limit | `LongScanTest.aBackupThatWasJustCutShortKeepsItsIndex`, `LongScanTest.aBackupThatWasCutShortLastWeekHasThisWeeksWrites` |
| O3, I8 | `backup` refuses an existing file, and `export` replaces one only with `--force` | Yes. **Restored** to the runbook and the import guide | `BackupTest`, `TransferTest.exportBringsBackEveryFieldAndEmptyBuckets` |
| O7 | Undoing a mass delete leaves out renamed keys | Yes. For a key that was moved by a put and a delete, the operator must decide | `ObjectModelCopiesTest.theOperatorDecidesOnADeletedKeyWhoseLocationAnotherHas` |
| A1 | An archive gives any index or time within its retention | Not in a gap, and no time at which the clocks are in doubt | `WrongClockTest.aMomentBetweenAJumpAndItsResetIsRefusedButKeepsItsLogTime` |
| I1, I9 | `import` adds missing keys and buckets, and restores every field of an export | Not where a key may have been deleted. Versions, buckets' ids and open uploads are not restored. The largest multipart objects now are | `ImportOrderTest.aFileFromElsewhereDoesNotBringBackADeletedKey`, `ObjectModelCopiesTest.anObjectWithTheMostPartsAndLongLocationsCanBeImported` |
| U1, U2 | A rolling upgrade from 0.1.0 and back, and its clients keep working | No. Releases before 0.3.0 upgrade offline | `StoppedUpgradeTest.aClusterCannotRollButStartsAgainWhole`, `UpgradeTest.aClusterUpgradesNodeByNodeAndCanGoBackUntilTheLevelIsRaised` |
| U7 | Stored storage classes stay usable | Up to 4,000. The rest is [an open bug](bugs/upgrade-refuses-stored-classes.md) | `StorageClassesTest.aStoredClassNeedsNoAdminHoweverManyThereAre`, which is expected to fail |
| K1 | All three ports need TLS | Except for health checks and the count of revocations | `PlaintextProbesTest.onlyTheProbesAnswerEvenToAnAdminsToken` |
| D2 | `--create` fails on a folder with data | Yes, if the data is a replica. **Restored** to the deployment page | `ReplicaStorageTest.anEmptiedFolderIsLostAndCannotBeFormattedAgain` |
| D3 | A node writes only its data folder | No. A voter must keep its watermark and start mark elsewhere to notice an old folder | None for the earlier promise. `.ci/chart` runs nodes with a read-only root |

## The contradictions

| Numbers | Subject | What became of them |
|---|---|---|
| 3, 6, 7, 12, 14 | Writes without listeners, a session's token in an error, a retried copy, the largest multipart objects, scans by credential | The code was fixed, and the pages agree. They state the limits that remain |
| 10, 11, 13, 16, 19, 20, 21, 22, 23 | Remembered refusals, `--overwrite`, the rules for blobs, a base's pin, slow owners, reboots, listeners' disks, TLS, a mirror's load | The wording was corrected |
| 15, 17, 18 | The archive's gaps, a delayed administrative request, the proxy's tokens | Each page now names the exception. The bugs are open, and are in the README |
| 8, 9 | `Idempotency-Key` below level 3, and the meaning of 503 | The pages and `openapi.yaml` agree with the code |
| 1, 2, 4, 5 | Bounded-stale reads at a cut-off node, a missing voter after most reboot, incomplete periods, the scale that was tested | The pages agree with each other, and still promise less than the original requirements. They say so |
