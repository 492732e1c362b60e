# A mirror of 0.4.0 spoiled a renewed checksum

- **Kind:** other
- **State:** narrowed
- **Found by:** independent model-run testing of bills
- **Cases:** none besides its test

## How it showed

A new mirror started beside one of 0.4.0 on a quiet cluster, and was paused for a second. A write came. The new mirror then called `bucket_usage` and `prefix_usage` damaged, withdrew them, and built them again. No release had this bug.

## Cause

The old mirror reads the database's format once a second. In between, only a view's index stops its commits. The new mirror renewed the checksum without moving that index, and the old one then added to it modulo 2^62.

## Fix

The checksum is renewed inside the first commit that moves the view on. That commit also shuts out the old mirror, which must then read the format.

## Cost

A view keeps its earlier checksum until the log's next entry.

## Tests

`ChecksumTest.aMirrorOfFormatFourThatHasYetToStopSpoilsNoChecksum`.

## What remains

In one of five upgrades after the fix, the views still had their earlier checksums some seconds after a write. The cause was not established. By reading, a mirror skips `TakeoverCheck` if the old one has committed the very index that it attempted, and then renews nothing until its next start. Until then those views have the checksum of 0.4.0, which stays valid but misses bits from 62 up.

No test shows this yet.
