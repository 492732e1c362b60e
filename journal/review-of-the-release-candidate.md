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
