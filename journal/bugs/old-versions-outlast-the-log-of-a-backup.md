# `backup` failed if copying old versions outlasted the log

- **Kind:** hang
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools

## How it showed

With 200,000 versions of 1,000 keys, a log that reached back 15 s and a link of 2 MB/s, `backup` copied the versions three times and exited with 1. `export` takes the same path.

## Cause

`ClusterCopy.seal` copied all other rows from the pin, and only then followed the log up to the pin's index. Those entries had gone by then.

## Fix

It follows the log first, and saves that progress.

## Cost

One more checkpoint of the spool.

## What remains

Old versions, parts and blob counts are still read in one pass under one pin. If that pin is lost the pass starts again, and the whole scan does if the log has moved on too. Curing that needs these rows to go through the copier, as objects do.

## Tests

`ClusterCopyTest.copyingTheOtherRowsMayOutlastTheLog`.
