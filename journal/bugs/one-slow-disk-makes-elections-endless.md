# One slow disk made elections endless

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the replicated core
- **Cases:** consensus/one-slow-disk-makes-elections-endless

## How it showed

An election needed the vote of a voter whose syncs took 0.3 s. Nobody was elected, and the term rose by about 195 a minute. Three equally slow disks recovered in 3 s.

## Cause

Only a candidate counted its failed elections, and it forgot them when it voted for another. A voter that had voted campaigned after 300 to 450 ms, however many terms had failed.
So two quick voters ended each other's terms, while the slow voter's saves piled up. The simulator gave all machines one sync time, and let saves overlap.

## Fix

Each term without a leader doubles every voter's next wait, five times at most (`ElectionBackoff`). Hearing a leader resets it. The first timeout is unchanged.
With syncs of 0.3, 0.6 and 1 s, the case now takes writes 3, 8 and 17 s after the power cut.

Rejected without being built:

- A candidate that refuses pre-votes. One that has lost a link would hold up a voter that could win.
- Saving only the newest waiting state. A mistake there sends an unsaved vote, and longer terms empty the queue anyway.
- A long fixed wait after a vote. It slows every split vote, and still fails for a slower disk.

## Cost

If a candidate dies after several failed terms, the others wait longer for it: about 10 s at most. A disk that needs longer than that to save a vote can still prevent an election.

## Tests

`SlowDiskElectionTest` has syncs of up to 2 s. Random runs now have unequal disks, and a quarter of those with three voters or more end with a `LastingFault`, during which a write must succeed.

The new timing failed `ErasedLossTest.anEarlierVoterFileCannotBeTrustedEither` with a fork, which looked like this fix's fault. The code before the fix forks on 26 of seeds 1 to 60.
The test took its disk for blank, which it is only if the store has flushed no membership yet. Otherwise it passes `--trust-disk` for [an old copy](trusted-old-copy-loses-writes.md).
It now removes the store together with the log, and runs on eight seeds. Removing it later, once a new log had begun at its position, still forked.
The schedule that keeps the store is expected to fail.
