# One exception ended a periodic task in silence

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run review of the design
- **Cases:** review/descriptor-shortage-ends-the-wrong-clock-handover

## How it showed

A leader could open no file for 1.5 s. Later its clock went an hour ahead, and it kept the lead.

## Cause

The load sample, which also prompts the check of the clock, could not open `/proc/stat`. An executor ends a repeated task that throws, and keeps the exception in a future that nobody read.

## Fix

A node's repeated tasks run through `Periodic`, which logs the first of a series of failures and goes on.
Failing the node was rejected: a missed sample is no reason to reopen the folder.
`Keepalive`, which ends with its connection, and the storage module's `CompactionPace` still schedule themselves.

## Cost

None known.

## Tests

`PeriodicTest`, and `ArchitectureTest.aNodeRepeatsTasksOnlyThroughPeriodic`.
