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

## Details that the manual leaves out

These held for 0.6.0.

### Guarantees: disks and copies

- **You do not pass `--trust-disk` for an old copy.** The voters [check the flag](../docs/concepts/voters.md#trusting-a-disk) against the voters and listeners that they can reach. If none knows of a later write, every byte that they can see equals that after a power cut, and they believe you.

- **A machine's memory is never restored from a snapshot.** The voter would forget what it had promised, and would still count toward a majority. If running voters are cloned, a kept log that ends before every other log begins has no hash to compare, so nothing tells whose it is. Ledgerview and the archiver refuse it, unless a node of 0.5.0 serves it. Your own reader can ask `ChangeStream.wasDetached`.

- **`bootstrap` is not run for a cluster that has lost every disk.** On a machine with no record of it, every file and answer equals those of a new cluster. Programs that [name their history](../docs/concepts/histories.md) refuse the result.

- **A node with a stretch of the log is up when the archiver needs it.** Away and dead look alike, and waiting would lose later entries. So the archive reports a gap, and fills it if the node returns.

- **A moment needs an earlier base, or the log from its first entry.** A change does not carry what it replaced, so two clusters that differ in one overwritten body leave the same later bases and changes. The archive reports such moments as a gap, even if it has their entries.

- **A disk takes 2 s to count as hung.** Hung and slow look alike until time passes, so `status` counts such a voter as sound until then.

### Guarantees: clocks

Bills and the archive's `--time` are then [refused](../docs/guides/ledgerview.md#wrong-clocks), unless the mirror's or archiver's clock has the same error. An error under 10 s may pass, and so may a drift that begins and ends while that program is down, since it leaves the very log of right clocks. A database that is restored from a copy has lost the mirror's later disputes.

### Guarantees: callers

- **An HTTP caller that retries sends an id, and its attempts are less than 15 minutes apart.** A retry without an id has the bytes of a new call. Bounded memory cannot tell a later one from the retry of an attempt that never arrived.
Nor can a restored cluster, unless the attempt is numbered as a retry. [A key that begins with a birth token](../docs/concepts/retries.md#retries-over-http) needs neither limit.

- **Programs [name their history](../docs/concepts/histories.md), or their seeds lead to no other.** Seeds that disagree are refused, but another history passes if every seed of the right one is down or silent, or if the right one has no leader and most seeds hold the other. The program then gets the very answers of a sound cluster with those seeds out of service, where it must go on. A DNS name with over ten addresses is asked at only one.

- **Writers tell the truth about [blobs](../docs/guides/blobs.md).** Locations are opaque, so only the writer knows that one is new, or that a put without it has moved its data. The data layer keeps freed blobs for as long as backups.

- **What you state to [`import`](../docs/guides/import.md) is true,** such as `--as-of`. Nothing in a file shows when another store listed its keys. Outside a migration, a row can replace a put that was backdated.

### Guarantees: other software

- **A client or an empty node hears of a revocation,** from its credentials folder or from any valid node. One that reaches only revoked nodes sees what it would have seen before, and believes them, as does any HTTPS client.
