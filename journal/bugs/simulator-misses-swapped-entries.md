# The simulator did not count entries on a swapped disk

- **Kind:** other
- **State:** fixed
- **Found by:** a sweep of 80,000 seeds
- **Cases:** seeds 915726 and 926508, with `--voters`

## How it showed

"P1 durable writes: entry 29 was committed while on the disks of [v1]", with two voters.

## Cause

The checker, and not the product. The other voter had been given a copy of the leader's log, so it held the entry, and rightly acknowledged it. `DurableWrites` learnt of a holder only when a node wrote an entry itself.

## Fix

`SimLog` reports what its disk holds when it opens. The simulated disk has only what survived the crash, so an entry that is merely in memory still does not count.

## Tests

Both seeds fail without the change and pass with it. It draws no random number, so they tell the same stories.

## Cost

None.
