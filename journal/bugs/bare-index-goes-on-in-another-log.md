# A reader with a bare index goes on in another log

- **Kind:** wrong answer
- **State:** open
- **Found by:** a model-labelled review of histories
- **Cases:** known/bare-index-goes-on-in-restored-log

## How it showed

After all voters went back to old disks, a JSON reader with `afterIndex` got the other log's changes.

## Cause

An index does not say which log it is of.

## Fix

None has been tried. Resume from a bare index only on request.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
