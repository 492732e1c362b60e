# Deleting a large bucket that was just emptied unseated every leader

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/deleting-emptied-bucket-unseats-every-leader

## How it showed

After 10 million keys were put and deleted, `delete-bucket` failed five times of five, with up to 380 new terms in 30 s. Other callers' writes failed too.

## Cause

The look for a first object steps over every deleted row, in one read. After a second that read counted as hung, so the leader handed
over, and the retry did the same to its successor.

## Fix

The search runs on threads whose reads are not timed, as does the survey of storage classes. A deletion waits a second for it, and is then
answered `UNAVAILABLE`, so that it keeps neither its bucket's lock nor later writes' memory. `BucketSearches` keeps the search for the retry,
and starts again if the bucket may have gained an object. Steps of a bounded number of deleted rows would be simpler, but RocksDB's Java
interface does not say where such a step has stopped.

## Tests

`SlowBucketDeletionTest`, `WriteThreadsTest.aSearchIsNotAmongTheReadsByWhichALeaderIsJudged`.

## Cost

Such a deletion takes as long as the search, and its caller may have to ask again. Other writes to that bucket wait up to two seconds.

A search that hangs for good [is made again](hung-read-stops-a-sole-voter.md).
