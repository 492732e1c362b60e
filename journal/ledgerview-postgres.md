# Ledgerview behind poolers, pauses and dead connections

**Problem.** At `85b6248`, behind PgBouncer 1.18 with transaction pooling, the mirror failed with `prepared statement "S_1" already
exists`. With `prepareThreshold=0` it ran, but readers lost their isolation level, and under 2,000 writes/s the two views of an export
disagreed in 2 of 5 (now 0 of 5). A mirror paused in
mid-batch kept its locks. Through a proxy that swallowed bytes, neither the mirror nor `export` had recovered after 45 s.

## Locks of a paused mirror

`idle_in_transaction_session_timeout` runs only after the server has said that it is ready for a query. In the extended
protocol it says so once a batch, so a pause inside one is not timed.

- *`transaction_timeout`* needs PostgreSQL 17, and would cut off a long commit that is alive.
- *The waiting mirror ends the other's backend.* It needs the same role or a further right, and a second mirror.
- **Writers use the simple protocol.** Every statement is one message and ends with "ready", so every wait for the client is
  timed. It also prepares nothing, as a pooler requires. With the extended protocol put back, the test that stalls a writer
  in mid-batch fails on the lock.

Each statement is then planned anew, so a statement for each deleted row would be too slow. Rows go as one array for each
column, 2,000 at a time. Deletes look up each key in a subquery and not by a join, because the statistics of a table that has
just been rebuilt say that the new generation is empty. The first attempt failed with `unnest(unknown) is not unique`: in
this protocol the driver sends an array without its type.

## Silence

- *A socket time-out* cuts off a long query, and does not cover a blocked write.
- *TCP keep-alives* are answered by the proxy.
- **Ask the server.** After 5 s without a byte, a new connection looks for our transaction in `pg_stat_activity`, by process id
  and start time, since a pooler gives the process to others. The watch is in the socket, so no JDBC call can be left out.

With the same proxy the mirror was following again after 17 s, in which two of its connections were found dead in turn, and
`export` succeeded after 11 s. A query that sleeps 12 s is left alone. The cost is that a pool with no free connection looks like silence.

## The schema

Naming a fixed schema would need a right that released roles may lack. So the search path chooses only where the first tables
go, and afterwards they are found in `pg_class`. Two sets on the path, which the old fault produced, are refused: either might be the live one.

## Speed

A backlog of about 930,000 writes over a million keys in 40,000 buckets, from process start until every view had caught up. The
release and this code ran in turn against one cluster, on a shared 32-core machine at load averages from 60 to 140, where
single runs differ by a factor of three. Medians, with the mirror's CPU time in brackets:

| | Pairs | `85b6248` | Now |
|---|---|---|---|
| PostgreSQL, totals | 7 | 11.8 s (18.2) | 10.7 s (16.7) |
| PostgreSQL, with the inventory | 3 | 37.5 s (29.8) | 36.0 s (28.3) |
| SQLite, checksum in a pass of its own (`f742ef2`) | 7 | 10.0 s (17.0) | 10.5 s (18.9) |
| SQLite, checksum in the pass that writes | 12 | 8.0 s (17.0) | 7.8 s (18.3) |

The PostgreSQL rows are from `f742ef2`. No difference in time is beyond the noise. SQLite's extra CPU time is probably the
check of the totals at start-up, which has its own thread. One first build with the inventory on PostgreSQL took 20.8 s
against 17.0, and was not repeated.

## Details that the manual leaves out

These held for 0.6.0.

### Ledgerview and billing: databases

Ledgerview turns on `synchronous_commit`, turns off the server's timeouts of statements and transactions, and drops a silent connection after 8 to 17 s, even if a full pooler is the cause.

After a failed sync, the mirror waits until every other program has closed the database.

### Ledgerview and billing: the inventory

- In PostgreSQL, allow 620 bytes for each object, and a minute of building for each million. We estimate that it stops keeping up at 100 million objects for 64 GiB of memory.
