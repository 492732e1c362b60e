# A rescue refused a listener's store for one flipped bit in its manifest

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of rescues

## How it showed

`backup --data-dir` read past one flipped bit in a voter's `MANIFEST`, but refused a listener's store for the same fault.

## Cause

Only RocksDB's manifest had a repair.

## Fix

When a listener's store is opened read-only, and its manifest fails the 64-bit checksum, each bit is tried in memory. No file changes. A running listener still replaces such a store from its peers.

## Tests

`DamageTest.aRescueReadsPastAnyOneFlippedBitOfTheManifestButNotTwo`.

## Cost

The search takes one checksum for each bit, and only for a damaged manifest.
