# Lists whose callers had gone held up a voter's later lists

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing under stress
- **Cases:** stress/abandoned-lists-block-later-lists

## How it showed

64 callers polled a prefix that had just lost a million keys, and gave up after a second each time. When they had stopped, a list of one key
in another bucket waited for 29 to 92 s.

## Cause

A read was dropped for a closed connection only before the workers' queue, which holds 4,096 tasks. Each then stepped over every deleted row.

## Fix

`ReadBatcher` refuses a read, when its turn comes, if its connection has closed or it has waited for 5 s.

## Tests

`ReadBatcherTest`.

## Cost

A read that waits 5 s for a worker gets `UNAVAILABLE`, and is retried.

## What remains

A list that has begun still steps over all the deleted rows in its way on a voter. RocksDB can stop after a number of them, but its Java
interface does not say where, so the list could not go on from there.
