# A forked worker's equal S3 write is acknowledged and not made

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/callers/forked-workers-put-keeps-an-old-version, testing/cases/callers/forked-workers-write-gets-an-old-index

## How it showed

Two forked pyarrow workers wrote the same marker in one second, and a cleaner read its version between them. The second put succeeded, but the version stayed.
The cleaner's delete with `ifVersion` then removed the marker, in five tries of five. No fault was needed.

The second worker's put or delete also gets the first one's `x-quarry-index`. A pinned listing with that `minIndex` showed other data, which had been replaced before the write began.

## Cause

`LeaderAnswers.isNewCall` [takes the second call for a resend](s3-retry-is-made-twice.md), since its id and date are the same. `Decider.repeatIfStillTrue` repeats the earlier answer if the write would change only the version and the time.
That is right for a resend, but a new call must change both. Release 0.4.0 [dropped such writes whatever the key held](forked-workers-writes-are-dropped.md).

## What remains

No fix has been tried. A 504 is true of both calls, but fails workers that share a marker. A new version would let one resent call fail another writer's `ifVersion`.
The current index [is wrong for a true retry](s3-retry-names-a-later-index.md). Workers that are spawned, not forked, do not share ids.
