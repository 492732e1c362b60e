# A forked worker's equal S3 write is acknowledged and not made

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/callers/forked-workers-put-keeps-an-old-version, testing/cases/callers/forked-workers-write-gets-an-old-index

## How it showed

Two forked pyarrow workers wrote the same marker in one second, and a cleaner read its version between them. The second put succeeded, but the version stayed.
The cleaner's delete with `ifVersion` then removed the marker, in five tries of five. No fault was needed.

The second worker's put or delete also gets the first one's `x-quarry-index`. A pinned listing with that `minIndex` showed other data, which had been replaced before the write began.

## Cause

`LeaderAnswers.isNewCall` [takes the second call for a resend](s3-retry-is-made-twice.md), since its id and date are the same. `Decider.repeatIfStillTrue` repeats the earlier answer if the write would change only the version and the time.
That is right for a resend, but a new call must change both. Release 0.4.0 [dropped such writes whatever the key held](forked-workers-writes-are-dropped.md).

## The histories

Call A has succeeded at index *i*, and an equal attempt comes under its id. It is a first attempt with no later date, or a retry. Two histories send those bytes:

- **Resend:** it is A's own, from a proxy or the SDK.
- **Twin:** it is the call B of another worker.

Asking again does not part them. If A's first answer was lost, A reacts to a 503, a 504 or a redirect just as B would, from the same state of the same SDK.

| Answer | For a resend | For a twin |
|---|---|---|
| Apply it | A second effect. Even equal bytes fail another writer's `ifVersion` | True |
| Success at the current index, with no change | A second answer, at an index with no such write | Data and index are true if the key holds that data. Version and time are not |
| A's answer, if the key holds other data or the write undid its condition | True | A dropped write, or a second winner |
| A's answer, if other data has come and gone since *i* | True | The data is true. Index, version and time are not |
| A's answer, if the key has held that data since *i* | True | Data and index are true. A put's version and time are not |
| 504, with no change | True | True, but the worker fails, since any retry gets the same |

**No rule is right for both and lets the twin's put succeed.** Let a cleaner read the version between A and the attempt. A successful twin must change that version, and a resend must not. The leader does the same in both, so only 504 is true of both.
But every job whose forked workers write one `_SUCCESS` or one folder's marker would then fail, with no fault. So the fifth row keeps A's answer. It harms only a caller that takes an unchanged version or time to mean that nobody has put the same bytes again.

## Fix

The fourth row now gets 504. `WatchedKeys` has the last 100,000 keys that SDKs wrote, each with the last write that altered its data, by any caller.
A job that meets this 504 could already get one, had its attempt come while the other data was there.

| Rejected | Why |
|---|---|
| 504 once the version differs | [5 of 160 tasks that shared a marker failed](s3-retry-is-made-twice.md#what-the-fix-broke) |
| 504 if the leader has not watched the key since *i* | Retries come mostly after elections, and every retried delete would fail then |
| Logging each alteration, so that a new leader knows | A missing key has no record to hold it. Every client's removals would each need a row for 30 minutes, on a full disk too |

## Cost

A true retry gets 504 if its write was undone and made again. The leader needs about 9 MB of heap, and one lookup in it for each changed row once an SDK has written. Speed was not measured.

## What remains

- A twin's put of data that has stayed in place gets no new version or time.
- A new leader, or one that has since watched 100,000 other keys, takes the fourth row for the fifth.

Workers that are spawned, not forked, do not share ids.

## Tests

`SharedSdkIdsTest.anEffectThatWasUndoneAndMadeAgainIsNotInPlace`. `aTwinsAcknowledgedPutHasANewVersion` and `aNewLeaderKnowsThatAnEffectWasUndoneAndMadeAgain` are expected to fail. Two older tests there required A's answer in the fourth row: one now requires 504, and one has the fifth row's history.
Both cases took a 504 for a failed set-up, and now accept it. The version's case shows what remains, and has its first history under `--interrupted`.

## In 0.6.0

The table's first row was chosen after all, for a write with no condition whose data is in place: [it is applied again](../ambiguous-attempts.md). A needless failure of `ifVersion` costs less than a lost object. `WatchedKeys` and its tests are gone, and `aTwinsAcknowledgedPutHasANewVersion` passes.
