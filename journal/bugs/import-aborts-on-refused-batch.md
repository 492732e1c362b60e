# `import` stopped for good on a batch that was refused

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** operator/import-aborts-on-refused-batch

## How it showed

One row for an object whose storage class had been removed kept 500 good rows from loading. An export with many metadata names could not be
imported into a node with a 256 MiB heap. Both ended with the exit code of "the rest are loaded".

## Cause

`ImportWriter` took every `INVALID_ARGUMENT` for a row's own unknown class, and gave up when the batch was refused again.

## Fix

Only a refusal that names a storage class is set aside for `ClassAdmission`. Any other batch, and one that is refused again, is halved down to
single rows, which are reported as bad with the cluster's reason. `mv -r` and `rm -r` halve a refused batch too.

## Tests

`TransferTest.importSplitsARefusedBatchAndLeavesOutOnlyTheRowAtFault`, `WritingTest.mvSplitsABatchThatIsTooHeavy`.

## Cost

About twenty more requests for each row at fault.
