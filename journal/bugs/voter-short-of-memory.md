# Only the leader's memory stopped new keys

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** a review of the known limits
- **Cases:** none

## How it showed

By reading: followers with less memory than the leader only warned, so most voters could outgrow theirs. A leader that alone was short refused
new keys, and kept the lead.

## Cause

A voter told the others only about its disk.

## Fix

A voter whose filters and indexes take 90% of their room reports that it is short of space. `Shortage` then applies the rule for disks: new
keys stop when the voters with room are no majority, and a leader that alone is short hands over.

## Tests

`ShortageTest`, `DiskReserveTest.aNodeThatLacksMemoryReportsThatItIsShort`. No test runs processes into a memory limit.

## Cost

No message changes, so a leader cannot tell which of the two a follower lacks, and its refusal names both. A leader of 0.2.0 names the disk.

## What remains

As with disks, a minority that is short stops nothing, and may run out. Refusing new keys for its sake would let one small machine stop the cluster, and filters cannot be paged out.
`IndexMemoryTest.aStoreThatWasFedPastItsRoomStillOpens` is expected to fail.
