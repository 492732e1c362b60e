# Replaying long keys exhausted the heap at every start

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of writes, of the listener store, and under stress
- **Cases:** writes/replay-of-long-keys-exhausts-heap, lstore/replay-of-long-keys-exhausts-heap, stress/replay-of-long-keys-kills-listener-of-4-gib-machine

## How it showed

A node that restarted behind batches of long keys with a common prefix exited with `OutOfMemoryError`, and again at each start. Half a
megabyte of log was enough for a 256 MiB heap. If it was all the voters, acknowledged writes were out of reach until the heaps were raised.

## Cause

An apply step was bounded by its size in the log, and decoded whole. The log drops each key's shared prefix and then compresses, so a
kilobyte of it can be a megabyte of rows. A node that keeps up applies one entry at a time, and so survived what it could not replay.

## Fix

`Namespace.apply` decodes one entry at a time, and ends a step at 2 MiB of `Payload.weight`. `LogApply` gives each step the position
and membership of its own last entry, so a crash between two steps finds a consistent store. The log's format is unchanged, and old
entries are treated like new ones.

## Tests

`ApplyThreadTest.aShortLogOfLongKeysIsAppliedInLightStepsThatEachStoreTheirOwnPosition`.

## Cost

A heavy backlog takes more steps, each with one more position row. Ordinary steps are below the limit.
