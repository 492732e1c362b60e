# A busy voter kept snapshots that had been closed

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of reads under overload, before 0.7.0's release

## How it showed

A client opened and closed snapshots at a voter whose writes were overloaded, beside a stream of stats. After 15 s, 7 of the voter's 256 slots were held by snapshots that had been closed.

## Cause

`ReadAllowance` had begun to judge [all of a voter's reads](voters-reads-slow-their-writes.md), and the closing of a pin is one. The client sends it once, so a refusal left the pin open for its lease.

## Fix

`ReadScheduler` exempts it, like checks and changes.

## Tests

`ReadAllowanceTest`.

## Cost

None.
