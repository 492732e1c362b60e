# A flush during a stall failed the store

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** a full run of the tests on a loaded machine
- **Cases:** none

## How it showed

`RocksStoreTest` failed once with "Writes have been stopped, thus unable to perform manual flush". On a voter, that error closes the store and opens it again.

## Cause

While its write buffers are all full, RocksDB answers a flush that does not wait with `TryAgain`. `RocksStore` took that for a failed disk.

## Fix

It then asks for a flush that waits.

## Tests

`RocksStoreTest.aFlushThatIsAskedForDuringAStallDoesNotFailTheStore`. Its first form passed without the fix, since a later request hid the failed one.

## Cost

None outside a stall.
