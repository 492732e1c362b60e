# A corrupt page of the records of clocks stops billing

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** operations/corrupt-page-of-clock-records-stops-billing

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

## What remains

A database of 0.4.0 has no copy. If such a page is corrupt already, its migration fails and changes nothing, so no view follows until a backup is restored. `corruptEvidenceThatHasNoCopyYetDoesNotStopTheViews` is expected to fail.
