# Review of the release candidate of 0.4.0

This model-labelled review read the last product changes of 0.4.0, and the tests that they changed.

## Found

- [Undoing a mass delete took a later bucket's rules for blobs](bugs/undone-delete-takes-later-blob-rules.md). It is fixed.
- [An archiver that was upgraded before the nodes missed a step](bugs/archive-misdates-moments-of-wrong-clocks.md#what-remains) until its next base. It now asks every minute.

## Clock steps beside 0.3.0

A real cluster of 0.3.0 got a leader and one listener of 0.4.0. Under libfaketime, its clocks went an hour ahead and back.

| Part of 0.3.0 | Result |
|---|---|
| Two voters and a listener | They applied the steps and the reset. One voter and the listener also refilled empty folders |
| The leader, put back on 0.3.0 | It started, and led again |
| The mirror | `verify` found no difference, after the jump and at the end |
| The archiver | `--verify` found its archive whole |
| A backup that holds `time-doubts` | It was restored, and the new cluster took a write |

The four stopped folders and the archive had the same digest of 20,000 objects at one index.

## Changed tests

| Test | Judgement |
|---|---|
| `WrongClocksTest.norDoesOneBeforeTheUpgrade` | Narrower. It had also covered a leader of 0.3.0, and that case still fails. Its old body is back as `norDoesOneUnderALeaderOfTheOldRelease` |
| `OwnExportsTest` | It went with the report of a raced key. An import with a false `--writers-stopped` now brings such a key back silently |
| `ImportRaceTest`, `MigrationTest` | As strict, and both also check the new refusal |
| `EntryLevels` | It allows two more settings, which the run above justifies |
| `PeriodsTest`, `FakeCluster` | No assertion changed |
| `recorder.py` | It retries a 5xx for two minutes, so such an answer no longer fails the tests that have no faults. It stands in for Quarry, and no check of reads changed |
| `TransferTest`, `MigrationTest` | Their imports moved to another thread, and still race with the writer |
| The simulator's `Operator` | It waits 8 s between restarts, which is longer than the election that it starts. No checker changed |

## Wrong guesses

- An old restore might refuse `time-doubts`. It does not.
- A tenant's new bucket might get an owner at level 2, and so be refused for good. Only a caller sets the first properties.
- A mirror might lose its own doubt in a restart. The row is stored, and only an answer of 0.4.0 replaces it.

## The last commits

A second model-labelled review read these commits, and tried them on three voters, a listener and an archiver.

| Change | Reading | Trial |
|---|---|---|
| 7712ff2c, the unused row cache | The first fill and a skipped change take one monitor, so either the fill sees the skipped index, or the change visits the shard. A fill that races with `empty` checks again under the shard's lock | 139,139 conditional writes, during the voters' warm-up and 12 requests for a handover, matched their model. None failed |
| fb3f75cc, the empty table of locks | An empty map gives null either way | The same run |
| c05407a5, made-up writes | They have their own key locks and clocks, and put only stored rows into the cache | The same run used keys that end in `~`, as made-up keys do. The listing and totals were exact |
| 44476d3e and cf55a915, the client | A reply owns its bytes. The I/O thread still advances the session before it completes the call | 16,229 pages on three I/O threads, amid 4,493 interrupted calls and many cancelled ones. None was wrong or went backwards |
| ac7f9cec, the archiver's question | Only a higher index replaces the recorded steps | Only `WrongClockTest`. No cluster below level 3 was run |

The warm-up does hold one lock that real work needs. `RowCache.empty` keeps the apply step waiting, once in a process's life, at a low priority.
For a cache of 1 GiB it took 5 to 11 ms of processor time, and 10 to 67 ms on busy cores. A leader skips it, so it was left.

[Undoing a mass delete](../docs/operations/runbook.md#undo-a-mass-delete), with 2ce04687:

| Case | Result |
|---|---|
| A batch moved a location to another key | [Two records shared the blob](bugs/undone-delete-shares-a-moved-blob.md). Fixed |
| A copy in another bucket was overwritten after the deletes | That put announced a restored blob as free, and step 5 did not cover it. It now does |
| 10,000 parts with long locations | [The row is refused](bugs/import-refuses-the-largest-multipart-objects.md). Open |
| The bucket still exists, with a quota below what it held | The import stops, and says why. It works once the quota is lifted, as the runbook now says |
| 31 objects with odd keys and fields, inline bodies, attributes, renames and copied parts, in a removed bucket | All were equal, as were the owner, quota and settings |
| Deletes during a migration, and by imported delete markers | All came back |
| 120,010 other objects in two counted buckets that share blobs and parts. The import was killed twice, and then the leader | All were equal, and an open upload survived. Deleting them again freed each of 60,007 blobs once, and none that the second bucket still used |

## Three late fixes

A third model-labelled review read these commits, and tried each once on three voters and a listener.

**0552e9d6, `upgrade`.** It never raises the level while the directory lists a node with an old or unknown level. With a listener of 0.3.0 running, all 12 attempts failed while each voter restarted in turn, the listener's parent included. The next succeeded once that listener was upgraded.
One window grew, by reading alone: an unknown level no longer restarts the 3 s look. So an old listener is missed if it is unlisted at the first look, attaches, and is unlisted again before it reports. The other nodes then refuse it until it is upgraded, which costs no answer. This was left.

**f7b3f6f7, a stopping voter.** The notice changes only what the node reports, so its reads pass the same checks as before. Every new wait has a limit, and they add up to 9 s.

| Trial, with a request whose body never comes | Stop | Result |
|---|---|---|
| The leader, during 1,194 writes through another node | 7.5 s | None of its 214 stats was stale, and no write failed |
| A leader that has lost its majority | 8.2 s | It exited by itself |

The chart allows 30 s, and the unit keeps systemd's default of 90 s. `up` and the manual's advice for containers allow 10 s, which leaves as little as 1 s to close the store before a kill. Two lines of the manual and changelog still named only listeners, and were corrected.

**36f4bb92, `export --deleted`.** It did leave out objects that were really deleted. The trial gave all objects one location, as a data layer that stores a volume's name would, and made 500 deletes amid 500 unrelated puts on 16 threads.

| What a delete and a put must share to be a move | Exported from that archive |
|---|---|
| Entry, bucket, credential and location | 453 of 500, with no warning |
| Also size and etag, as now | 500 of 500 |

Inline objects, and buckets that share or count blobs, are never paired. A move by two writes is within the manual, and is now [an open bug](bugs/undone-delete-guesses-moves.md).
A wrong guess: a batch might move a location to another bucket unseen. The leader refuses that batch.

**The recorder.** Neither change touches a rule for answers.

- fd05af28 still allows no failed call in an upgrade, but no longer sends HTTP requests to a stopping voter of 0.3.0. That is a narrower promise, which the runbook and changelog state. That script stops no new voter, so `OnCallTest` is what covers the drain.
- 113e1c2d tolerates an unavailable read of changes under faults, as for every other read, where the run used to end. Gaps, repeats, other errors and a stream that never catches up still fail. But its successful polls counted as reads, and could hide a pause of stats and lists in the printed report. They are now left out of the pauses, though they still count as calls.

## Shared locations

A fourth model-labelled review read 97f26380, and tried `export --deleted` on one voter, a listener and an archiver. It found no regression, and changed no product code.

| Trial, with the default | Result |
|---|---|
| A rename, a chain of renames, a rename and then a delete, a rename over another key | The right keys |
| Copies within and between buckets, a copied multipart object, objects without a location, a removed bucket | The right keys |
| An archive of 0.3.0 | 99 of 99 rows, the same as with `keep` |
| A million objects | 99,999 of 99,999 rows, in [1.7 times the time of `keep`](bugs/undone-delete-guesses-moves.md#the-first-fix) |
| A put and a delete from a marked bucket to an unmarked one, or to a key that is then overwritten | [The old key is exported without a refusal](bugs/undone-delete-guesses-moves.md#what-remains), so the bug is only narrowed |

A fault run of 60 s (seed 232342411) passed. Its cores were overloaded, so it had four faults and only one export of deleted objects, which was not refused.
`--across-gaps` was checked only by reading and by `ReplayTest`, which has no real cluster. `skip` does not say how many keys it left out.

`BatchMovesTest` has the same assertions, now under `skip`. `ObjectModelCopiesTest` keeps its assertions for batches, and adds the refusal and `keep`. A resized move used to be exported by default, and must now be refused, and exported with `keep`. So neither test allows a silent loss.

## The last two fixes

A fifth model-labelled review read these commits and tried to break them. It found no regression, and changed no product code.

**da6df224, `AioQueue`.** A turn, a resumed pause, a reaped read and now a worker's read each end with a submit. A worker's result reaches the loop as its own task, so no submit runs inside another. After `close`, nothing waits to be submitted.

The trial ran 1, 2, 127, 129 and 1,000 chains of 50 dependent reads on a real event loop, with no polling. A fifth of the reads went to workers, and half of those failed at the file's end.
All 62,950 reads ended rightly, on a disk and again on tmpfs. Without the fix, the first chain hung on both.

**ff8dfdcb, `export --deleted`.** It refused no ordinary export on a real cluster.

| Trial, with the default | Result |
|---|---|
| A copy to another bucket, before or after the base, or a copy and a delete in one batch | The right keys |
| Two buckets with `countBlobs` that share a blob | The right keys |
| A source that is removed and created again, a bucket that is marked after the delete, a copy without a location | The right keys |
| A marked and an unmarked bucket use one location | Refused, and exported with `keep`. The runbook said that a marked bucket needs no flag, and is corrected |
| A put and a delete move a location to another bucket, and the new key is deleted too | [Both keys come back with one blob](bugs/undone-delete-guesses-moves.md#what-remains), which is a further case of the open bug |

| Changed test | Judgement |
|---|---|
| 9efc0823, moves by a batch | As strict. It fails if any of three checks ignores the mark, or if no move is detected. Like its old form, it passes with only `BatchMoves` off, which `BatchMovesTest` covers |
| 9406e15f, the recorder | As strict, by reading. It now counts only asynchronous calls as unfinished. Every blocking write runs on a thread that is joined before the last index is read, and the stream must still reach that index |
| `upgrade-accepted-with-voter-down` | As strict, since any change of level fails it. It still shows from 0.1.0 to 0.2.0. From 0.3.0 the refusal names the dead voter, and without the kill the level rises |
