# The load generator

It has to check every answer at hundreds of thousands of reads a second, on 50 million keys, from many machines, and
on a cluster that earlier runs have written to. Its own pauses count as the cluster's latency.

## Knowing the right answer without storing it

A map of 50 million keys would take gigabytes in each generator, and a scan to refill before each run. Instead names
are computed from key numbers, in an order that sorts like the numbers, and a record is computed from its key and a
stamp that its etag encodes. Any record can then be checked on sight, and a listing entry by entry.

Freshness uses the log index in every reply. A read must name an index at least as high as any write acknowledged
before it was sent, and its content must match the run's own history at that index. This is stricter than comparing
with the last acknowledged value of the same key: a stale replica is caught by any read, not only by the 2% that aim
at recent writes.

The price is that runs never delete a loaded key, since a later run could not tell that from a lost one. Deletes,
renames and conditional overwrites fall on keys that the run created, picked at random from all that are alive.

## Its pauses, which we first took for the cluster's

- **ZGC** was the obvious choice, and failed. In the first demo, reads had a median of 469 ms. The generator used 3.9
  cores for 100,000 requests/s, with `osq_lock` and other page-fault symbols at the top of its profile, and fell
  seconds behind. With the parallel collector and huge pages it used 1.7 cores, and the median was 10 ms on the same
  busy machine (`eac27f8`).
- **History as objects** came next. A tracked key kept its name, its directory and its versions: about 450 bytes in
  eight objects, all surviving. The collector's log showed 4 to 8 MB promoted every second. It is now rows in
  `long` arrays, about 40 bytes a write, with names recomputed when needed (`d4ea3ec`).

## What it does not do

It uses one client for all 1,000 reading sessions, and that client gathers the reads that are due together onto one
of its 200 connections. Two hundred separate processes would cost a listener more system calls. The
`many-connections` workload measures the other extreme.
