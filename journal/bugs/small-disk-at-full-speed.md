# A very small disk that fills at full speed refuses keys early

- **Kind:** other
- **State:** open
- **Found by:** a review of tests that had been loosened
- **Cases:** none

## How it showed

`SmallDiskTest` first asked that two fifths of a 96 MiB disk hold bodies. It was loosened to a third, with 50 ms between batches. At full speed,
six runs were first refused at 31, 33, 34, 41, 44 and 44%. On a loaded machine a voter's disk has also filled.

## Cause

Not traced. By the sums, such a disk holds just two fifths: 12 MiB are the floor, 6 the ballast, and the store counts twice. A second of writes
at full speed is about as large as the floor. It counts again as log until that is trimmed, and nothing slows writers between two measurements.
From 8 GiB up the floor is 1 GiB, which is many seconds of writes.

## Fix

None has been tried. Counting log that is about to be trimmed as free would let more in, and so fill the disk more often. It needs a leader that
holds writes back once they exceed the room that was last measured.

## Tests

`SmallDiskTest.atFullSpeedTwoFifthsOfTheDiskAreFilled` is the strict form. It is reported as skipped if keys were refused early, which it checks last, or if a node logged a full disk. Anything else fails it.
