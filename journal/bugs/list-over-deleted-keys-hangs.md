# A listener leaves a list unanswered after a mass delete

- **Kind:** crash or hang
- **State:** open
- **Found by:** reading the output of a model-written case that held
- **Cases:** lstore/deleted-objects-fill-listener-disk, whose last line says `answered 18 of 20 lists`

## How it showed

Each round of the case puts 40,000 objects with bodies of 4 KiB under a new prefix, and deletes them. The listener has `memoryBytes` of 64 MiB and its data on a tmpfs. There is no fault.
After 14 rounds, two of 20 JSON lists of the empty bucket failed, in both runs at `9455ea54` that got that far.
In the run that we timed, the first two lists each got no reply in 20 s, not even a refusal. The rest took 10 ms, and the store had by then shrunk from 170 MiB to 32. The listener logged nothing.

After only two rounds, one list got no reply in 9 s, and in a second run it took 50 ms. One such run of 0.3.0 took 60 ms, which is too little to say whether the bug is new.

## Cause

Unknown. Two thread dumps during the wait had no thread in the read path, and one sample showed the process nearly idle. So the read seems to be parked or lost, and not scanning.
Our first guess was the machine's load, but two lists failed in the second run too, and the listener was idle.
Start with how `LoopReader` and `PoolFetcher` resume a read that `LayerCursor` has left among deleted keys.

## Fix

None has been tried.

## Tests

None in this repository yet. The case judges only the disk, so it holds whatever the lists do.
