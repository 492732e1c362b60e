# A corrupt page of the records of clocks stops billing

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** operations/corrupt-page-of-clock-records-stops-billing, testing/cases/operations/corrupt-pages-before-an-upgrade-stop-billing

## How it showed

One bit flipped in PostgreSQL's page of `ledgerview_time_resets`, or of `ledgerview_time_jumps`. A new mirror's `usage_periods` stalled, and `bill` and `repair` failed with `invalid page in block 0`.
The copy in `ledgerview_evidence` was untouched, and the manual says that a mirror or `repair` restores the records from it. On 0.4.0 the meter stalls too, but `bill` gives the right amount.

A flipped bit in the copy itself also fails `bill` and `repair`, until a mirror has run. It fails `adopt` on every try.

## Cause

`Evidence.find` reads all five tables and the copy at each commit and bill, and fails if any has a corrupt page. `PageRepair` empties only the copy, and `Database.mendEvidence` fails in a snapshot before it can reach `PageRepair`.

## Fix

`PageRepair` truncates such a table and refills it from the copy in one transaction, if the copy fits its checksum. It reads none of the other four, so several may be corrupt at once.
`TRUNCATE` also empties a table for older snapshots, where a provisional period would then pass for exact. So the rows go in by `COPY FREEZE`, which every snapshot sees.

`repair` and `adopt` now mend each corrupt page of the evidence before they begin. `bill` reads the copy only if the tables fail their checksum.

## Tests

In `CorruptPagesTest`: `aMirrorPutsBackEvidenceWithACorruptPage`, `soDoesACommandAtItsFirstTry`, `aBillDoesNotNeedTheCopyOfSoundEvidence`, `aSnapshotFromBeforeTheDoubtsWerePutBackStillSeesThem` and `corruptEvidenceIsNotReplacedByACopyThatFailsItsChecksum`.

## Cost

The repair waits for every transaction that has read the table. Until a mirror, `repair` or `adopt` has run, `bill` still fails with PostgreSQL's message.

## Before the upgrade

A database of 0.4.0 has no copy, so such a page made its migration fail, and no view followed. The mirror now keeps that table as `corrupt_TABLE_TIME`, and `LostEvidence` gives the new one the most doubtful rows that it could have held.

| Lost | Taken to say | Cost |
|---|---|---|
| Doubts | Every period is provisional | None, once a node has told its doubts again |
| Resets | None has judged any period | The records of gaps are dropped, and a later reset may mark more periods |
| Jumps | The time jumped in the first period | A later reset may mark every period, and time that nobody watched needs `reset-time` |
| Adoptions | An unknown log served until now | The open period is incomplete, and `repair` needs `--served-since` |
| Former logs | Those of the adoptions, and an unknown one | `repair` cannot complete the first period |

An empty table was rejected on paper, since provisional periods would pass for exact. So was migrating the views alone, which leaves billing stopped.

`CorruptPagesTest.billingGoesOnThoughTheEvidenceWasCorruptBeforeItHadACopy` and `lostDoubtsLeaveEveryPeriodProvisionalUntilTheClusterHasToldThem` show it.
