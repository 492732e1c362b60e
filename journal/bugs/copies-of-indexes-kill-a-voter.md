# The copies of indexes got a voter killed for lack of memory

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the reads of old records
- **Cases:** none

## How it showed

One voter with default settings in a container of 704 MiB took keys of 1 KiB in no order. The kernel killed it after about 1.8 million, and it had given no warning.
Release 0.6.0, which [makes no copies](../old-records.md), took all 4 million and reached 653 MiB. No release had the bug.

## Cause

The copies filled up to 75% of a room that is worked out from the settings. Under this load the process takes about 140 MiB more than that sum allows, which the unused part of the room had covered.
After a compaction, the new tables' copies were also loaded while the old ones' were still in memory, and uncounted.

## Fix

`TableLookups` also asks the kernel. It loads a copy only if that leaves the process 128 MiB below its limit, and ten times a second it drops copies if less is left.

The bound on descriptors had a like gap: it limited which tables were loaded, and not which stayed so. It now limits both.

## Tests

In `TableLookupsTest`: `copiesGiveWayWhenTheProcessNearsItsLimitThoughNoTableChanges`, `noCopyIsLoadedThatTheProcessHasNoMemoryFor` and `olderTablesGiveUpTheirDescriptorsToNewOnes`. None runs a process into a real limit.

## Cost

A voter within 128 MiB of its limit reads old records as 0.6.0 did. Every voter reads `/proc/self/status` ten times a second.
