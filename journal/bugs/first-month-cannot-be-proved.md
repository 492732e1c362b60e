# A cluster's first month cannot be proved

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the manual's steps
- **Cases:** user/first-month-cannot-be-proved

## How it showed

`verify --archive` refused the first period, though the archiver was started before the cluster.

## Cause

`Archiver.create` always starts at a pin, so the archive never reaches back to the log's beginning.

## Fix

The archive still begins at a pin. `GapFiller` then asks for the entries before it, and puts them in front. The verifier sums them from an empty namespace. A restored log begins after
its backup's index, so no node gives its first entry, and it is never taken for empty. The entries are no moments to export, and their lack is no gap.

Letting an empty base without a time stand for the log's beginning failed: an idle log gets its time within a second, and the archiver is seldom that quick.
Starting the archiver itself at the first entry was rejected: if the log were trimmed while it caught up, a sound archive would have a gap.

## Tests

`FirstPeriodTest`, and the two tests of the log's first entries in `GapFillerTest`. Three tests whose archives must lack those entries now trim their model's log first.

## Cost

An archive that is begun while a node still has the first entry copies all of that log. Otherwise each start of the archiver asks every node once, until history first expires.
An archive that is begun after the first entry has left every log cannot prove the periods before its first base.
