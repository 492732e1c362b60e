# `cp -r --if-absent` cannot be run again for objects without etags

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/callers/copy-without-etags-cannot-be-run-again

## How it showed

A copy of 1,500 objects with locations and no etags stopped at a quota after 1,000, and said to run it again. With the quota raised, it exited with 4 and copied nothing.

## Cause

`CopyCommand.hasSameData` [recognises the command's own copies](valid-work-is-refused.md) only by an etag that is not empty.

## Fix

Without an etag, a target counts as a copy if it has the source's location or body, or both are empty. A record with none of these proves nothing, and still fails the command.

## Test and cost

`CopyInterfacesTest.aCopyWithNoEtagIsKnownByItsData`. Each batch takes one more read.
