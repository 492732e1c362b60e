# Time stays unbilled though its entries can be had

- **Kind:** lost data
- **State:** narrowed
- **Found by:** independent model-run testing of billing and of leads
- **Cases:** ledger/adopt-leaves-new-cluster-unbilled, leads/verify-cannot-sum-old-clusters-last-period, ledger/standby-without-archive-starves-billing

## How it showed

- A period that closed incomplete stayed so when the node with its entries came back, or when an archiver that was over 10 s behind caught up.
- After `adopt`, the new cluster's time was not measured until `bucket_usage` had been rebuilt.
- `verify --archive` would not sum a day that lay whole in the old cluster's archive.
- A standby whose archive was not mounted kept the healthy mirror from closing a period.

## Cause

The meter threw its state away at a gap. A meter without totals went on only from wherever `bucket_usage` stood. The verifier went by a period's
cluster id, which is that of the cluster that closed it. Loading the meter discarded the other mirror's staged rows, and a failing mirror loads twice a second.

## Fix

- The commit after a gap stores the meter as it stood before it, in `ledgerview_gaps`. `GapFiller` asks for the entries again, and runs a second meter over them.
  Its periods replace incomplete ones only. If it reaches the first meter within the open period, it takes that one's place. Taking the one meter back was
  rejected: its index would fall, and a source that vanished again would cost the later state.
- The meter waits for as long as an archive that ends too early still advances.
- `Rewind` takes `bucket_usage` back through the entries' `before` records. It stops short of entries whose time the old cluster has billed, which would pass for a reset.
- After a gap the meter uses `Rewind` too, and so measures from where the log begins, or from the last reset in it. A log under load may be trimmed meanwhile, so a second
  try goes back half as far, and after that the meter goes on from the log's end.
- `adopt` notes the former log, whose archive may then give the sums of the periods that the new log's first entry closed.
- A damaged meter works its totals back to just before the entry that closed the last period. If it gets there, and that period is complete and of the same log, the open one is exact again.
- Staged rows are discarded by a mirror's first write, not by its load.

## Tests

`GapsTest`, `DamagedMeterTest`, `DetachedLogTest`, and `WrongClocksTest.aGapThatHeldAResetIsNeverFilledAsExact`. The seeded tests and the simulator fill gaps too. Their checkers, and that of the fault tests,
had held that no closed period changes. They now let an incomplete one become complete, and check it as a new one. The fault tests allow skipped indexes only after a period
that they saw before it was filled, and only up to where it then ended.

## Cost

An incomplete period's amounts may rise. Each of up to 16 gaps keeps a copy of the meter, about 1 MB for 40,000 accounts, and costs every node a small request a minute.
After `adopt` or a gap the log is searched and read twice, and billing stalls meanwhile. A node that is down prolongs the search. Two tables and a column join format 3.

## The fix in 0.4.0

0.3.0 filled nothing that 0.2.0 had left incomplete, nor a database's first period, a damaged meter's period whose entries turned up later, or a gap that a reset followed.

- `PeriodRepair` gives an incomplete period the sums that `verify --archive` would compute. It needs nothing of the meter's, so the cause does not matter. A mirror with
  `--archive` runs it once a minute, and `ledgerview repair` runs it with any archive, such as a former cluster's. It leaves alone a period that wrong clocks may have dated.
- Each gap also stores the totals at its end, and `GapFiller` works back from those as far as any log reaches. So a first period and a damaged meter's period are gaps like any other.
  That doubles a gap's size, and a database that was begun on an old cluster goes on asking for the earlier entries.
- Only a reset inside a gap gives it up.

`PeriodRepairTest` covers the first. `GapsTest.aDatabasesFirstPeriodIsFilledToo` and `DamagedMeterTest.entriesThatTurnUpLaterMakeItExactToo` had been expected to fail.
One test of `DamageAfterAdoptionTest` now expects a complete period with its true sum, and one of `DamageTest` trims the log so that its period still lacks entries.

## A detached log whose beginning was trimmed

A log that a returning node has kept was served only to a cursor with a hash, and `LogStart` and `Rewind` have none. So once the entry after the meter's was trimmed from it, billing could not use the rest.

| Option | Result |
|---|---|
| Serve the stretch without a hash | Another log's entries were summed, and a stretch that ends too early cost part of the other logs |
| Ask for it with a new field in the meter's own `Rewind`, and check its hashes | Nothing foreign was summed. But a stretch that was trimmed meanwhile made the meter lose its totals again, and so part of the other logs |
| Undo the entries while checking them | Rejected on paper. `ChangePrefetcher` reads ahead without hashes, so it could step from a foreign stretch into the true log unchecked, and `SharedChanges` would hand foreign pages to the views |
| **Prove the stretch first, in `GapFiller`, where a failure costs nothing** | Chosen |

`ReadChanges.include_detached` needs format level 3. `DetachedStretch` uses it to find where the stretch begins, and reads it a page at a time, each with the last one's hash, until it shares an
index with the known log. Equal hashes there prove every earlier entry to be committed and of this history. `Rewind` and the replay then read it with proved cursors, as any reader may.
If its start is trimmed meanwhile, `Rewind` goes on from half way. With the field set, a node answers a foreign hash with `CURSOR_COMPACTED`, since the cursor says nothing against the node.

**A wrong guess.** The hash stored at a gap's end seemed enough. It is usually 0, since the meter resumes where a log begins, and no node tells the hash before its first entry.
The test that had been expected to fail passed all the same, because the other logs still began there. Under writes they soon do not. A gap now stores the hash of the first entry after it.

It costs one more reading of the stretch, and one more small request to each node a minute for each gap. A foreign stretch is read again at each try.

`DetachedLogTest` covers this on the model's log, `ChangeFeedTest` the node's side, and `ReturningListenerTest` the new field on a real cluster. No test bills from such a stretch on a real cluster.

## A gap without a record

A gap's row can be lost with a corrupt page, fail its checksum, or be pushed out by 16 later ones. But the periods show where the gap was, and the meter's present totals can be worked back to it.
Once a minute, `GapRecovery` looks for a period with missing time that no stored gap covers. If a node has its entries, it stores a gap from there up to the meter, as for a damaged meter.
The meter must have agreed with the cluster's totals since the period closed. It costs two readings of the log from the gap on, once for each run of a mirror.

Keeping more gaps was rejected: each is a copy of the meter, and that would not bring back a lost one. A first version took every period after the last reset's. It made two periods exact in a gap that held the reset,
as `WrongClocksTest.aGapThatHeldAResetIsNeverFilledAsExact` showed, so it now begins after the next complete period.

`DetachedLogTest` has a lost record, a damaged one, and 19 gaps. `GapsTest.aGapWhoseRecordIsDamagedIsNotFilled` asserted the bug. Its replacement wants the true sums, and damages the record so that using it would fail.

An independent model-run review found the replacement as strict. The old test guarded against trusting a damaged record, and the new one fails if the checksum is not compared. The rig also checks each filled period against the writes.

`GapRecovery` also asks for detached logs. Working back from the meter had seemed unable to reach one. But it stops where the present logs begin, and leaves an ordinary gap there, whose stretch is proved as above.
`DetachedLogTest.soItIsIfOnlyADetachedLogHasItsEntries` had been expected to fail, and the two tests after it offer another log and a branch. Such a log now costs the two readings, and one of the 16 places for gaps.

## What cannot be billed

- Entries that neither a log nor one archive holds, or that a wrong clock dated.
- Without an archive, periods that a mirror of 0.3.0 misread, and a gap that has no record if a reset followed it and its first entry is gone.
- A period that spans an `adopt`, since no one log served it.
- A stretch that ends before its gap does. No hash ties it to this history, so it [may be a clone's](lost-branch-fills-a-gap.md).
- The time from a stretch's first entry to its second. The first one supplies the hash with which the rest is read.
- A stretch before an adopted log's first measured entry, if no hash is known there and the other logs have moved on. That kind of gap stores no later hash.

A gap without a record is now filled though a reset followed it. A complete period must lie between any earlier reset and the gap, and the replay stops at the first period in which a reset is recorded.
An earlier trial lacked that stop, and made two misdated periods exact. `WrongClocksTest.soIsOneWhoseRecordIsLost` had been expected to fail.

## A lead

A model-labelled review of the search through detached logs found no way to sum uncommitted entries, or those of a log that never joined this one.
But `Rewind` and the replay read the proved stretch again, checking only forward from a proved cursor. A second detached log that shares that cursor, and then has other committed entries under the same history id,
could answer those reads. [A test now shows a simpler form](lost-branch-fills-a-gap.md).
