# A batch of deletes exhausted a small leader's heap

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/short-batch-exhausts-a-small-leaders-heap

## How it showed

One batch deleted 1,000 objects with 1,024 metadata names each. A leader with a heap of 128 MiB ran out, and each retry could end the next leader.

## Cause

`BlobMoves` kept every dropped record, parsed, until it had checked the batch. A million names take about 100 MB, which no budget counted.

## Fix

It never reads the metadata, so `Records.decodeWithoutMetadata` steps over it. `SplitMoves` uses that too, and `BlobCounts` reads the one number that it needs. The other places that parse a record hold one at a time.

## Tests

`WriteWeightTest.aBatchOfDeletesParsesNoMetadata`.
