# A flipped bit in `identity` or `state/live` defeats a rescue

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools

## How it showed

After one flipped bit in either file of a sole voter, `backup --data-dir` found no data, both before and after the voter had set its store aside.

## Cause

The rescue needed both files whole, and never looked in `damaged/state`.

## Fix

The rescue mends one bit in memory, which the file's CRC32C identifies. It reads `damaged/state` if the live store is empty and the log does not reach back to its first entry.
A whole log comes first, since the store may have been set aside for a failed audit. [A later fix](disk-results-taken-for-proof.md) covers wider damage to these files.

## Cost

None.

## Tests

`StoppedNodeSourceTest.aFlippedBitInASmallFileHidesNoData`.
