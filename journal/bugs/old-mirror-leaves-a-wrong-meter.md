# An old mirror left a wrong meter, whose bills passed for exact

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** independent model-run testing of bills
- **Cases:** ledger/old-mirror-skips-parts-and-bills-stay-wrong, ledger/old-mirror-leaves-exact-bill-without-owners

## How it showed

A mirror of 0.3.0 skipped an upload's parts or a bucket's owner. After its upgrade, `bill` gave wrong amounts, or billed them to nobody, and called that exact. A rebuild did not mend the meter.

## Cause

The old mirror's checksums were sound for what it had read. Nothing compared the meter with anything else.

## Fix

Nodes now [refuse such readers](old-programs-drop-what-they-cannot-see.md) an upload. For databases that are wrong already, `TotalsCheck` compares the meter with each bucket's totals and owner, at the index of the listing.
On a difference, `bucket_usage` is rebuilt, the open period is measured again, and the periods since the last agreement become incomplete, so that an archive can repair them. The same holds for periods whose mirror missed an owner.

Rebuilding `bucket_usage` at every migration was rejected, since it scans every object. At first the check ran whenever the meter was loaded. Under `SeededPeriodsTest`'s faults a meter then closed no period at all, so the check now waits until the meter has caught up.

## Cost

A listing of the buckets every five minutes. If the first check of an upgraded database fails, all of its present log's periods become incomplete, since nothing tells when the error began.

## Tests

`WrongMeterTest`. The fake cluster lists its totals, so every other test of the meter would show a false alarm.

## What remains

An error that has left no trace in the totals is not found: an upload that was aborted, or an owner that a mirror of 0.4.0 has since taken up. `verify --archive` shows those, unless an archiver of 0.3.0 skipped the same entries.
Without the entries, no check can. Such a database equals the sound one of a log that had no upload, and 0.4.0 did not record which of its periods a mirror of 0.3.0 had closed.
Doubting them all would void every bill of every upgraded database. `WrongMeterTest.aMissedChangeThatWasUndoneSpoilsItsPeriodsToo` is expected to fail.
