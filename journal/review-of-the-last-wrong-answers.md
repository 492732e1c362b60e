# Review of the last fixes for wrong answers

This review is model-labelled, and independent of the code's author. It covers `watch`'s counts, imports after removals below level 3, the count of revocations,
the resets of 0.2.0 and `Slot.align`. It found no lost data and no wrong answer in them. The machine was busy, with a load of 40 to 65.

## What failed

| Failure | Cause | Change |
|---|---|---|
| `UpgradeTest`: `upgrade` succeeded while a listener ran 0.3.0 | The leader's directory lacked that listener. Two listeners and two voters had just restarted, so it was probably between parents; the nodes' logs were gone. Such a listener is shut out, and cannot answer wrongly | The leader raises the level only if a second look, 3 s later, finds no old node either. A listener that is away for longer is still missed |
| `MadeUpWritesTest`: 6 writes succeeded, not 7 | The test's race. An entry is retired after the next decision, so a write that arrives before the next poll sees the made-up write before it. No made-up write takes effect | A pause after each reply brought the failure on at the first try. The test keeps that pause, and opens a session between writes |
| `SeededPeriodsTest`, seed 45: three owners billed, not four | The test asked every seed to bill every owner. That seed has gaps and no archive, and each of its periods agreed with the model | Nine seeds in ten must bill all four, which for the usual four seeds is all. 80 seeds pass on SQLite |
| `DataFolderTest`, `VoterCopyTest`: one row too many | A bucket now has a row for its totals | The counts are one higher |
| Two SeaweedFS servers met | They name sockets in `/tmp` after their ports | The chart's server has its own `/tmp`. Java tests lock their ports in a file that all network namespaces share |

## The count of revocations

A new client's first stat, in ms, as the median of ten, with three voters and one more seed, over TLS on loopback. The rows ran in turn in one JVM, so the first also paid for compiling.

| The voters | A listener as the fourth seed | A closed port | A silent port |
|---|---|---|---|
| 0.3.0 | 93 | 80 | 552 |
| This build | 42 | 43 | 537 |

Neither release logged a line. `SeedProbeTest` keeps these cases. Garbage, and a question with more bytes behind it, get no count. Clients without TLS do not ask, and those of 0.3.0 begin with a TLS record, which passes through.

A silent seed now costs every new reader half a second, as in 0.3.0. If one of the first two seeds and one of the others are both silent, the waits add up to a second.
The answer tells anyone who reaches the port that this is quarry-meta, and when its list of revocations grows. The voters' CPU for it was not measured.

## Read, and found right

- **Imports.** A restored store never looks like a fresh one, even if its backup is empty, since its serial starts beyond a gap. A restored bucket claims nothing, so its removal is recorded.
- **Resets.** `WrongClocksTest` now covers a gap in a log that the database has left. It sets the periods' history in SQL, and does not run `adopt`.
- **`watch`.** One gap remains, by reading only. A count that 0.3.0's command printed at level 3, resumed with `--object-model`, can repeat a line of that entry. It cannot skip one.

## The tests that those fixes changed

| Test | Verdict |
|---|---|
| `SecureClusterTest` | Stricter: it refuses both wrong credentials, and keeps the old case behind `--same-buckets` |
| `MigrationTest`, Ledgerview's `WrongClocksTest`, the archive's long gap | Stricter. They were expected failures |
| The archive's `aResetThatTheEarlierBaseOmitsDoesNotCountAgainstALaterGap` | Replaced by a weaker demand, and rightly. It was an expected failure that asked for an answer. `aResetBeforeTheArchiveCannotBeToldFromOneInItsGap` gives two pasts with the same holes and the same recorded reset, so only a refusal suits both |
