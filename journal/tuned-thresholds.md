# Reasons and thresholds that the manual leaves out

The manual says what the product does. This page keeps the reasons for some of its rules, and tuned thresholds that no user depends on, as of 0.5.0.

## Reasons

| Rule | Reason |
|---|---|
| An overload moves leadership only once | An overload would slow any leader |
| A successor allows a store read 5 s at first | The read may be slow on every voter |
| A leader with a wrong clock hands over | It may reject valid certificates |
| A node waits 5 s before it answers 504 | By then the write's deadline has passed, so it either has its place in the leader's log or never will |
| A caller that gives up on pipelined writes waits 10 s | The close can be queued behind the writes, and the node may notice it only when it sends its next response |
| The leader announces a change among two or four voters | Half of them can commit the change. If that half then lost their disks, the other half would not know of it |
| Only some additions need `votersAdded` | An addition is safe if more voters have stored it than may have bad disks, because a good disk then remembers it |
| Disks from format level 1 must be deleted | They contain no announcements, so only the `voters` lists can show that they are out of date |
| Neither an empty voter nor the chart creates a cluster | Neither can tell a first start from lost disks |
| Periods before `adopt` are incomplete | No log says which cluster took the writes |
| A reset inside the open period bills no time twice | Changes are billed from the latest time that the log had reached |
| A batch moves a location only between buckets that count blobs | The first bucket's garbage collector would otherwise free the blob |
| Recursive commands are refused during a migration | They would miss the keys that are not yet imported |
| Below level 3, an import adds no key | The leader cannot check a put against a delete that happens during the import |
| An upgraded or restored cluster fills a new bucket only from a later file | A bucket that was removed below level 3 left no trace, nor did one that a restore lost |
| The connector does not switch to S3A in an outage | S3A's listings do not show a single moment |
| Two mirrors can share a database | Each commit is a compare-and-set |
| SQLite's inventory has a file of its own | A file has only one writer, and `bucket_usage` must not wait for it |
| The recent log is at most 2.5 GiB by default | Replaying more would take longer than a copy |
| A node that copies a checkpoint keeps its old log | That may be the last copy of those changes |
| ListObjects seldom encodes its `Prefix` | boto3 does not decode that element |

## The Java client

A client that only reads adds a listener for each 50 reads a second, and more while its listeners fail, as far as its [budget](retry-budget.md) allows. A connection closes after 30 s without use, or a voter's once reads have gone elsewhere for 5 s. An idle client renews its list of nodes every five minutes.

With several I/O threads, a caller moves to the least busy other one after 256 reads, or sooner if recent replies have been long.

A call may wait so that it can share a packet:

- Calls that are made within microseconds of each other wait about 0.3 ms.
- With eight or more writes in flight, a write waits a quarter of the recent write latency, up to 8 ms. It does not wait if that latency is under 4 ms.
- A read that is routed by key range waits up to 6 ms, if eight or more reads are in flight to its listener and their mean latency is at least 11 ms.

**Whether to route.** Routed reads need a packet for each owner. Every 256 reads, an I/O thread compares the extra packets with its estimate of the disk reads saved, and switches if the other choice is 15% better.

## Listeners

A listener asks the voters for its read checks if its parent is a voter with few children. With five voters, "few" means at most 16, or at most three while the leader's machine is more than 60% busy.

The tick saves about a tenth of a core, and adds up to half a tick to the median read.

Moves in the relay tree can never form a cycle. Each listener has a **rank**, which never decreases and is always below its parent's rank. Before a node accepts a child of equal or higher rank, it asks its ancestors to raise their ranks.

The directory is gathered up the tree and passed down again, so the leader hears only from the other voters. Discovery usually omits the listeners that feed other relays, so that they have time for the read checks below them.

Listeners copy from the same minority of the voters when they can, which leaves a majority free to commit.

## Ledgerview's database

Version 2 has history ids, checksums and billing periods. Version 3 adds records of time resets, gaps and adopted clusters. Version 4 adds provisional periods, usage by owner, and SQLite's `summable_usage_periods`. Version 5 records when an adopted cluster began and what mirrors saw of the clocks.

## The proxy

HEAD requests reach the listeners over shared HTTP/2 connections, which saves much of their processor time. Each listing has a connection to itself, so that a job which reads a page slowly delays no HEAD.

In an earlier build, the proxy took 81 µs for a HeadObject, 115 for a listing of 20 keys and 650 for a page of 1,000, with TLS and Hadoop's headers.
