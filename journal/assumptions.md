# Which known issues are really assumptions

## The problem

The known issues of 0.3.0 mixed bugs with limits that any replicated system has. A model-written review proposed moving several rows to the assumptions.
Calling a bug an assumption is an easy way to be rid of it, so each row had to pass a test: **are there two runs that the deciding node cannot tell apart, and in one of which it must go on?**
If any reachable machine holds evidence that tells them apart, the row is a bug.

## The rows

| Row | The run that looks the same | Verdict | Test |
|---|---|---|---|
| [`--trust-disk` on an old copy](bugs/trusted-old-copy-loses-writes.md) | A power cut at the moment of the copy | **A bug while a listener has the write,** and fixed. Otherwise an assumption | `TrustedDisksTest`, `OldFoldersTest` |
| [An image of a smaller cluster](bugs/founders-image-serves-a-second-cluster.md), or old images of a majority | That cluster after a power cut. The image knows of no later voter to ask | **A bug for a client or listener that knows of a later voter,** and fixed. Otherwise an assumption | `FoundersImageTest`, `OldDisksTest` |
| [A copied folder beside its original](bugs/copied-voter-runs-beside-original.md) | For a cloned disk, the original after a reboot or a move of its volume | **A bug for copied files,** and fixed. Otherwise an assumption | `OldFolderTest` |
| [A sole voter's last block reads as zeros](bugs/damaged-log-end-passes-for-a-tear.md) | A power cut before that block was written | An assumption. The only copy is gone, whatever the software does | `LogEndTest` |
| [A late HTTP write](bugs/abandoned-put-overwrites-later-write.md) | A caller that has just sent the same bytes | An assumption. Linearizability lets an unanswered write take effect at any later time | `AbandonedWriteTest`, `PipelinedWritesTest` |
| [A revoked node acknowledges writes](bugs/clients-believe-revoked-node.md) | A real cluster of one voter, before any revocation | An assumption | `RevokedNodeTest` |
| [Another history at bare seeds](bare-seeds.md#what-no-program-can-see) | The right cluster, with its other seeds down | **A bug if the seeds disagree,** and fixed. Otherwise an assumption | `SeedComparisonTest` |
| [Another program writes SQLite's file](bugs/sqlite-log-trusted-after-failed-sync.md) | None is needed: the other program does the damage, even while Ledgerview is stopped | An assumption | `SqliteFileTest` |
| [Most clocks drift slowly](bugs/exact-bills-after-wrong-clocks.md), and records keep a wrong time | That much time has really passed | An assumption. A step that a running voter sees is evidence, and so a bug | `WrongClocksTest` |
| [Most clocks come up wrong after all voters restart](bugs/exact-bills-after-wrong-clocks.md) | An outage of that length | An assumption | None |
| [A user's `sum` in SQLite rounds](bugs/sqlite-sum-rounds.md) | None is needed: the stored cells are exact, and another program adds them | An assumption | `ManualSqlTest` |
| [An older row beats a backdated put, or a wrong clock's time](bugs/import-lets-older-data-win.md) | A store that reports its writes out of order, with true times. The row is then the later, and must repair the record | An assumption | None |
| [A bare index in another log](bugs/bare-index-goes-on-in-another-log.md) | A reader at the same index of the new log | An assumption. A token that we issue could say more, so that was a bug, and is fixed | `TwoHistoriesTest` |
| [A frozen machine's bounded-stale read](bugs/frozen-machine-answers-past-its-bound.md) | A read 1 ms after the last check | An assumption | `ReadCheckTest` |

The tests stay, most of them as expected failures, so that we learn if a later design removes an assumption.

## Two close calls

The zeroed block could be *noticed*, with a second synced record elsewhere before each acknowledgement. That doubles the syncs of every commit, and brings back no data. Three voters do bring it back.

A roll call of voters that are all on old images at first did not ask the listeners, since every recovery from a power cut would then wait 5 s. That was the wrong choice, and [it now does](bugs/voters-ignore-evidence-of-later-writes.md).
