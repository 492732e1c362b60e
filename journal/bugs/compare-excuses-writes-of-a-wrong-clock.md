# `compare` takes the writes of a wrong clock for later ones

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/runbook/compare-excuses-writes-of-a-wrong-clock

## How it showed

While the voter's clock was an hour ahead, a bucket came to differ from the store in two keys. The clock was set, `reset-time` ran, and only then was an inventory begun.
`compare` printed `2 changed since the inventory, 0 different` and exited with 0, though nothing had been written since. So the bucket stays complete, with a missing record and a stale one. Release 0.4.0 does the same.

## Cause

`ChangesSince.replay` searches the log by time as if time never fell, and so can start before a reset. `Mismatches.excuseIf` then accepts any entry whose time is after the inventory's, even one in the future.
Neither looks at resets or at the cluster's doubts about its clocks. By reading, a log whose time is still stuck ahead does the same.

## Suggested fix

None has been tried. Let no entry explain a mismatch if it lies before a reset to a time earlier than the inventory's. If the inventory's time is itself in doubt, call the key undecided.
