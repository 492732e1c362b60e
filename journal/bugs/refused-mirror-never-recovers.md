# A mirror that was refused for two histories never recovers

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the lasting refusal of two histories
- **Cases:** testing/cases/operator/refused-mirror-never-recovers, testing/cases/operator/restarted-follower-takes-the-old-history

## How it showed

1. Without TLS, create two clusters of one voter each, with the same `clusterId` and different ports and node ids. Create a bucket in each, and put a key in the second.
2. Start `ledgerview run` on a new SQLite file, with both voters as seeds. It logs "The seeds belong to two histories".
3. Kill the first voter.

After 20 s, the mirror still ran, had no totals, and logged that each view "will try again". That happened in two runs of two. If the first voter is killed before step 2, the totals appear.
A new archiver with the same seeds exited with the error. One that had an archive ran on, but its pins were refused.

`restore` demands a new cluster id, so it does not lead here. Creating the voters again under their old id does.

## Cause

A client [keeps that refusal for good](refused-client-writes-to-the-old-history.md), for every call that names no history. The mirror, and the archiver's pins, took it for a passing failure.

## Fix

The refusal has the cause `CONFLICTING_SEEDS`, which `QuarryException.hasConflictingSeeds` tells.

- A mirror or archiver that has no history yet stops trying, and logs that it needs a restart. Only an operator knows which history is meant.
- An archiver names its archive's history in every call. A mirror's views did so already, and after a refusal its other reads do too.
- The Hadoop connector is unchanged. By reading, each call fails at once with the refusal, so nothing waits.

| Option | Result |
|---|---|
| Make a new client, in the mirror or for a new Hadoop file system | Rejected on paper. It would take the old history while the new leader restarts |
| Exit like any other failure | Rejected on paper. The unit would make such a client every 5 s, as the archiver's did |
| Exit with 9, which the systemd units do not restart | Built and undone. [Other supervisors restarted it into the old history](supervised-mirror-bills-the-old-history.md) |
| Exit with 9 whatever is stored | Rejected on paper. An archiver that stays down gets a gap, and a restart cannot mislead one that has a history |

**A wrong guess.** A reply to a call that names its history seemed to end the refusals. A node tells its history only to a call that names none, as a restarted archiver's log showed.

## Tests

`RestartedArchiverTest`, `TwoHistoriesAmongSeedsTest` and `SeedComparisonTest.aProgramCanTellEitherRefusalFromOthers`.

## Cost

An operator must start a new mirror or archiver again, and a Hadoop job too.

A mirror or archiver that has a history still [exits if its first reads reach the other one](resumed-reader-is-sent-to-another-history.md#what-remains).

## Since then

[Named histories](../named-histories.md) replaced the mirror's part of this fix. A new mirror or archiver needs a name, or a majority of its seeds.
