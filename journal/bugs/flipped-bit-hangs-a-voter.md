# A flipped bit in a MANIFEST record's type hangs a voter

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of clients' histories

## How it showed

A voter spun on one core at its start, or when asked for a checkpoint, and ignored SIGTERM.

## Cause

The type became 5, which only recycled logs have. RocksDB's `ReadPhysicalRecord` rejects that before it checks the checksum, without consuming it, and is called again for ever.

## Fix

`StoreFolder.inspect`, which precedes every opening of an existing store, walks the records first. An unknown type is damage, so the store is repaired or set aside.

## Cost

Each inspection reads the manifest once more, into the heap.

## Tests

`ManifestRepairTest.aFlippedTypeDoesNotHangRocksDb`.
