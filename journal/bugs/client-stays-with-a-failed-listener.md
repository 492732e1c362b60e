# A client stays with a listener that has failed

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of the clients and the archive
- **Cases:** client/reads-circle-refusing-listeners-and-skip-voters, client/globs-keep-going-to-a-listener-with-a-hung-disk, testing/cases/clients/snapshot-of-a-dead-listener-never-ends, client/summarize-fails-in-a-rolling-restart, archive/export-fails-while-one-listener-reboots

## How it showed

- Stats circled eight cut-off listeners until they failed, while the voters were idle.
- Globs kept going to a listener with a hung disk.
- A snapshot of a dead listener gave `UNAVAILABLE` long after its lease. `summarize`, `export` and `backup` failed when one listener restarted.
- By reading, writes have a like fault: a refused write that is also in doubt can fill its session until its deadline.

## Cause

- `Balancer.choose` turns to a voter only if all listeners are backing off at one moment.
- A slow read's timeout is not held against its node.
- Only a pin's own node can say `PIN_LOST`. `Summaries` never starts again elsewhere, and `LiveCopies` does so only after that code.
- Such a write must keep its id, or it could apply twice.
