# A voter's reads could slow its writes by a quarter of a second

- **Kind:** other
- **State:** fixed
- **Found by:** a model-written review of overload in 0.6.0, from reading the code

## How it showed

With every listener dead in [the run at full size](../where-the-time-goes.md#the-restart), the write p99 was 47 to 119 ms in about half of the seconds, against 20. No voter held a read back.

## Cause

`ReadAllowance` ignored the first 250 ms of a commit, and the time that writes waited before the leader took them up. It acted after a read's check, and only on stats and lists.

## Fix

It counts both waits, acts at 10 ms beyond twice the usual time, and refuses any read before its check. Checks, changes and birth tokens are exempt. A cluster that has had no listener keeps the old margin. See [the design](../reads-under-overload.md#the-node).

## Tests

`ReadAllowanceTest`.

## Cost

Followers answer fewer reads while writes are slow, down to 5,000 stats a second. It goes by means over 0.3 s, so a single pause still delays writes.
