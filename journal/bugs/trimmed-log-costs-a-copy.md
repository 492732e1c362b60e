# A node that falls behind during its catch-up copies the store again

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** a model-written review of overload, and then the model of a crowd

## How it showed

A node that was paused, cut off or restarted for longer than the retention lost its half-finished copy. One whose replay lost ground after each install copied for ever.

## Cause

Every node trimmed its log by size, whoever still needed it.

## Fix

Every node [holds the log](../a-copy-keeps-its-gains.md#the-log) for one that has begun a copy, until that serves.

## Tests

`LogLeaseTest`, of which six cases fail without the fix, and `FillStudyTest.membersThatFallBehindEveryRetentionKeepTheirCopies`.

## Cost

Up to 1 GiB more log on each node while a copy lags, and 48 MiB of heap for its index if the entries are tiny. Each node reads the directory twice a second.

## What remains

A node still begins again if it stands still for a minute and for longer than the retention, or lacks more log than a lease may hold. Nodes of 0.6.0 neither hold nor ask.
