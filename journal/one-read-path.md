# One read path, fresh unless told otherwise

## Problem

At 85b6248 a list of operations decided which reads needed no check: `SCAN, CLOSE_PIN, READ_CHANGES -> true`. It was
written when every scan had a pin. Scans without one came later and inherited the exemption, and a model-labelled review
measured 333 of 1,000 such scans missing a put that had just been acknowledged, and 390 reads of changes.

A million seeds had missed it for two reasons. The simulator had a read path of its own, which checked everything, and its
checkers looked only at stats and lists. The fault rig had a mode, `CURSOR`, that excused reads of changes from P2: the
checker had been written to agree with the code.

## Decision

- `Freshness` names no operation. A read is linearizable unless the request itself carries a bound or a pin id. Even
  `ClosePin` now waits for a check, which is useless but costs nothing and leaves one rule.
- Parking, fair shares and the change feed moved to the module `requests`, behind `Loop` and `ReadRoute`. The simulator's
  copy is gone, its clients make every unpinned kind of read, and its checkers see every answer.
- The lag limit is applied again wherever a read has waited after the gate: in a poll, for the disk, or for its caller. The
  last was not in the review. It came up because the simulator's P5 checker judges at the time of the reply.
- A pinned read below `minIndex` is `InvalidArgument`. `Unavailable` was the other choice, but clients retry that until
  their deadline, and no retry can help.

Default reads of changes now cost a check each. Ledgerview always sent a bound, so it pays nothing.

## The table

`FreshnessTest` has 63 rows on five interfaces, and runs each on a follower, a top listener and a deep one. Racing a read
against a write finds a stale read only sometimes. So the test cuts the three nodes off, has a write acknowledged, and
makes every read at once: any answer at all is wrong. A slow machine can only make that pass for a dull reason, never fail.
With the two old rules put back, 34 cells failed, in 11 rows.

It lists each interface's operations from the product (the schema, the JSON error message, reflection, `--help`) and fails
for one that it does not know. That fired within ten minutes of landing, for eight new names, none of them a read.

## A stalled log disk

Two limits disagreed. The feed stopped at 16 MiB of entries, and `append` blocked at 24 MiB of heap, which small entries
reached first. The core thread then stood still, and it alone woke parked reads. Now `append` never waits, and the log has
one limit, which it reports. A listener then stops acknowledging its feed and stops looking for parents, since each new
subscription opens a new window. A follower is bounded by its leader's window already.

The leader was the hard case, because its followers can commit without its disk, and the blocking had been its brake.
Ending its epoch would fail every write in flight for what may be one slow second. Failing the node would do worse. It
stops applying instead: unapplied writes fill the pipeline, which refuses more in the usual way. Neither alternative was built.

Parked reads also got a timer, one for each loop and only while a read waits, so that no other stall can hang them.

## Cost

One voter and one listener, 100,000 keys, `bench --reads 30000 --writes 200 --connections 8`. Both builds ran at the same
time on a loaded machine. The figures are of the listener's request threads, from `jcmd Thread.print -e`, over four
spells of 630,000 reads.

| | CPU a read, µs | Allocated a read, bytes |
|---|---|---|
| dbd5b57, before | 8.93, 8.03, 8.17, 8.01 | 1,501 |
| 08a365e, after | 9.20, 7.94, 8.19, 8.25 | 1,528 |

The mean CPU differs by 1%, which is less than the spells do. No object was added. The 27 bytes fit `history_id` making
`Request`, `Reply` and their builders 8 bytes longer. In 08a365e the id is always 0, so comparing a real one is not in these
figures. At 285f63f, which has that and other new fields, two spells gave 3% more CPU and 50 bytes more than dbd5b57.
