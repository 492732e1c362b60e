# Small or cold listeners recover slowly from a surge

- **Kind:** crash or hang
- **State:** open
- **Found by:** a model-run reading of the journal and the manual's caveats
- **Cases:** none

## How it showed

After a surge, reads failed for 5 s more. Restarting all listeners under load failed about a million reads, and slowed writes to a p99 of 514 ms. One later run recovered.

## Cause

Reads starve the merges, a cold listener takes its whole share at once, and voters take the reads that are left.

## Fix

None has been tried. Refuse reads while merges are behind, and stray reads on a voter while writes suffer.

## Tests

`MergeBacklogTest.itRefusesSomeOfASurgeOfReads` is expected to fail. The simulator has no processors, so the test stalls a listener's merges until its write buffers are all full. The listener then still takes each of 500 reads.
That shows the missing refusal, and not the slow recovery, which comes of threads that compete for one core.

`ReadRoutingTest.aListenerThatReturnsColdDelaysNoReadByMuch` passes: one cold listener among warm ones is not the cause. To see it, run `bench --workload overload` against one-core listeners.
