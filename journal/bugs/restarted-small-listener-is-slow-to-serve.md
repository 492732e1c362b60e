# A restarted one-core listener takes up to a minute to serve

- **Kind:** other
- **State:** narrowed
- **Found by:** a model-run kill of 46 listeners, on 500 machines
- **Cases:** none

## How it showed

The listeners had missed 73 s of 20,000 writes/s. They were ready after 20 to 54 s, with a median of 35. A listener answers no read until it is ready, so this costs capacity and no right answer.

## Cause

One core does everything. In the median listener a cold JVM spent 10 s compiling, 7 s applying and 4 s merging. The slowest also spent 20 s with its write buffers full.
That fits a long merge that kept flushes from starting, but the logs do not name the job. [thousand-nodes.md](../thousand-nodes.md#why-a-restart-took-54-s) has the figures.

## Fix

A flush now interrupts a merge, and the optimizing compiler gives way to the replay. [A listener still takes about as long to return as it was away](../restarting-listeners.md).

## Tests

None, since [it cannot be made deterministic](../rows-without-a-case.md#open-with-no-deterministic-test). Stalling merges, as `MergeBacklogTest` does, would only assume the cause.
To see it, kill a one-core listener under 20,000 writes/s, start it a minute later, and time its readiness.
