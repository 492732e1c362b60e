# A cluster's first month cannot be proved

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of the manual's steps
- **Cases:** user/first-month-cannot-be-proved

## How it showed

`verify --archive` refused the first period, though the archiver was started before the cluster.

## Cause

`Archiver.create` always starts at a pin, so the archive never reaches back to the log's beginning.

## Fix

Letting an empty base without a time stand for the log's beginning failed: an idle log gets its time within a second, and the archiver is seldom that quick.
An empty base alone proves nothing, since objects may have come and gone. The archiver should start at the beginning while the log still has it, and the verifier must
then not take a restored cluster for empty there.

## Tests

`FirstPeriodTest`, which is expected to fail.
