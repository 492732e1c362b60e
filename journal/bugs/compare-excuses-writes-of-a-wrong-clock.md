# `compare` takes the writes of a wrong clock for later ones

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/runbook/compare-excuses-writes-of-a-wrong-clock, testing/cases/runbook/tenants-compare-at-an-old-node

## How it showed

While the voter's clock was an hour ahead, a bucket came to differ from the store in two keys. The clock was set, `reset-time` ran, and only then was an inventory begun.
`compare` printed `2 changed since the inventory, 0 different` and exited with 0, though nothing had been written since. So the bucket stays complete, with a missing record and a stale one. Release 0.4.0 does the same.

## Cause

`ChangesSince.replay` searches the log by time as if time never fell, and so can start before a reset. `Mismatches.excuseIf` then accepts any entry whose time is after the inventory's, even one in the future.
Neither looks at resets or at the cluster's doubts about its clocks. By reading, a log whose time is still stuck ahead does the same.

## Fix

A write explains a mismatch only if it is provably from after the inventory's start.

- Where the log's time falls to before that start, `Mismatches` forgets all explanations so far.
- `LogClock` reads the cluster's doubts and resets from a pin, which now gives them to a tenant too. If a doubt covers the start, the log is read from the doubt's beginning, and a key that a write would explain is undecided. That also ends a false "different" under clocks that were behind.
- Such a key is also undecided while the log's time is over a minute ahead of the command's clock, and if a reset spans the start but the log is trimmed or the credential limited.

A doubt stays open after a long outage until someone confirms the time. So that this does not stop every comparison, it is ignored if the inventory follows its last step and the log's time agrees with the command's clock.
The first version of that rule failed its test: just after a step back, the log's time stands still and so agrees. It must also have moved on.

## Tests

`CompareLogTest`, as an admin and as a tenant.

## Cost

Two short pins for a comparison. More keys are undecided around a step of the clocks.
A tenant is not shown where in the log a reset lies. Its changed keys stay undecided until the true time has passed the wrong one, and the message asks for a credential for all buckets.

## At a node of 0.4.0

A node of 0.4.0 tells a tenant of no doubt or reset. The tenant then noticed wrong clocks only while the log's time was ahead, or if its own entries showed the fall.

Independent model-run testing showed it in two runs of two. Run a voter of 0.4.0 with TLS, and set its clock an hour ahead. Put one key of a tenant's bucket and delete another, and make 300 puts elsewhere. Set the clock, and run `reset-time`.
The tenant's `compare` of a later inventory, which lists only the deleted key, counted both as changed and exited with 0. At a voter of 0.5.0, both are undecided.

A node now gives a tenant's pin the log's time. A pin without it is therefore an older node's, and `compare` calls every mismatch undecided. The cost is that such a tenant clears no mark until the nodes are upgraded.
The time and the resets now come in one reply. That also ends a race, found by reading, in which a reset fell between the tenant's pin and its status call.
