# Filling a listener exhausted the voters' heaps

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the listeners' store
- **Cases:** store/filling-a-listener-exhausts-the-voters-heaps

## How it showed

An empty one-core listener joined voters with 2 GiB and eight cores, which held 16 million keys, each in a folder of its own. The follower that converted a checkpoint for it ran out of heap.
The listener asked the next follower, which died too, and writes stopped.

## Cause

Three places each decided part of a conversion's size. `convertingCores` looked at the heap, but only chose who converts. The pool had a thread for each core.
Each thread's run could hold 2.8 million hashes, whatever the heap.

## Fix

`ConversionBudget` gives a conversion a sixth of the heap, and both the threads and the length of their runs follow from it. It also binds a `--small` voter, which converts for a listener that has no room to, and a listener's own conversion.

The final check opens every run, and with long folder names their roots take 5% of the store. A voter now adds them up as it writes them, and if they exceed the budget it sends its tables instead.

| Option | Why not |
|---|---|
| Only pass `convertingCores` to the pool | By the sizes of its arrays, one thread can take 90 MiB while they double, which is a third of a small voter's heap |
| Skip the final check on a voter | Every listener of a chain would get runs that nobody had compared with the log's digest |

## Cost

A node converts with one thread for each 200 MiB of heap, so one with many cores and a small heap takes longer. A voter's runs may end at 485,000 keys and folders, which makes more files if rows are very small.
The case takes 51 s on four cores, with its load.

## Tests

`ConversionHeapTest`. Its first heap, of 64 MiB, was enough without the fix, so it has 40. Only the outside case is known to convert with several threads.
