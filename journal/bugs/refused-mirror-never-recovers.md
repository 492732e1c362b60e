# A mirror that was refused for two histories never recovers

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of the lasting refusal of two histories

## How it showed

1. Without TLS, create two clusters of one voter each, with the same `clusterId` and different ports and node ids. Create a bucket in each, and put a key in the second.
2. Start `ledgerview run` on a new SQLite file, with both voters as seeds. It logs "The seeds belong to two histories".
3. Kill the first voter.

After 20 s, the mirror still ran, had no totals, and logged that each view "will try again". That happened in two runs of two. If the first voter is killed before step 2, the totals appear.
An archiver with the same seeds exits with the error, so its supervisor would restart it.

`restore` demands a new cluster id, so it does not lead here. Creating the voters again under their old id does.

## Cause

A client now [keeps that refusal for good](refused-client-writes-to-the-old-history.md), and must be created again. The mirror takes it for a passing failure, and retries on the same client.
By reading, the Hadoop connector's `SharedClient` stays refused too, until every file system that uses it is closed.

## What remains

Restart the mirror. No fix has been tried, for lack of time. The mirror should exit at this refusal, as the archiver does. It needs a way to tell it from other `INVALID_ARGUMENT` errors.

Making a new client within the mirror was rejected on paper, since it would take the old history while the new leader restarts.

The case is `testing/cases/operator/refused-mirror-never-recovers`.
