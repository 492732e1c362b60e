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

## Details that the manual leaves out

These held for 0.6.0.

### Listeners: read checks, the relay tree and catch-up: read checks

A read with `maxStalenessMs` needs none if the node is that fresh and has applied `minIndex`. No read waits longer than `maxLagMs`. A listener that has been further behind, or has just started, serves once it is within 100 ms, or after 5 s within that limit. Mirrors and archivers ask a node that is over 250 ms stale to refuse their waits for changes, and move to a sound one.

A voter, or a listener whose parent is a voter with few children, asks the leader for its commit index and the other voters for their terms at once. Any other listener asks its parent, which answers with its own next check.
An idle node checks ten times a second, and as soon as a read arrives. A busy node overlaps checks at short intervals, so the listeners together ask the leader at most about 16,000 times a second.

To save packets, a busy listener checks at a fixed **tick** of 1 or 2 ms, and asks its parent if that is near. A listener with one core is **paced**: it asks its parent every 3 to 10 ms, which adds up to that much to a read for each level of the tree.

### Listeners: read checks, the relay tree and catch-up: the relay tree

Followers feed listeners, and listeners feed other listeners. The leader feeds a listener only if no other node will. A listener chooses the shallowest parent that has room, preferably in its own [zone](../docs/operations/routing.md#zones),
and may take the place of a listener with a lower `--max-children`. A follower counts a paced listener as half a child, so by default 1,008 paced listeners fit in three levels.

A child moves when its parent closes the connection, falls behind, loses the voters, stops answering checks, becomes the leader or has too many children.
It also moves if entries take 10 ms more than twice another node's delay and its own machine is not busy, or if a ping is 100 ms late. That timeout doubles with each move, up to 800 ms.
Two listeners close their links after 5 to 10 s without a message, since each link costs a keepalive every second.

Each child receives the entire write stream, so a node's link needs room for one copy for each child. A voter slows its checkpoints and backlogs when its round trips to the other voters lengthen.
If replication alone fills the link, a checkpoint gets about 0.5 MiB/s.

No move forms a cycle, because each listener has a **rank** below its parent's. The tree's shape affects only speed, since a listener logs only committed entries that continue its hash chain.

Every node has a **directory** of all nodes, a second or two old, for `status` and clients' discovery. Discovery usually omits the listeners that feed other relays.

### Listeners: read checks, the relay tree and catch-up: catch-up

When no other node's log has the next entry that a node needs:

1. It restarts its log at a recent committed entry, and logs the entries that follow without applying them.
2. It copies a checkpoint that includes that entry, from a listener if it can, and otherwise from a follower. It turns to the followers once one listener has hung, or three have not answered.
3. It verifies each file as it arrives. A listener that received a voter's RocksDB tables then converts them into its own runs
   on up to eight cores, and deletes the tables as it goes.
4. It switches to the checkpoint in one durable step, and applies those entries.

- A listener also copies a checkpoint if that is much quicker than replaying the log from its first entry.
- A source serves two listeners at once, and gives voters priority. A one-core listener on a busy machine leaves new copies to the voters.
- A copy or a conversion resumes after a crash. A receiver that loses its source, or gets next to nothing for 20 s, starts again from another source, and never combines files from two checkpoints.
- If a receiver finds a damaged file, the source checks its own copy, and replaces its store if that copy is damaged too.
- A voter copies only from other voters. Until it switches to the checkpoint, it counts toward no majority and answers no read check. If it is unverified, it still takes part in a roll call (`Attendance`).

### Listeners: read checks, the relay tree and catch-up: filling many listeners

When more listeners need a checkpoint than their sources can serve at once, the listeners form four **chains**. Each member passes the files on as they arrive, so all finish nearly together.
A chain bypasses a dead or slow member after about 4 s. If its source dies, it continues from any node that has the same checkpoint, or else starts again.

A follower converts its tables once for all its chains, if it has at least twice the listener's cores, and room for a second copy plus 5 GiB.
A conversion takes at most a sixth of the heap. Such a copy does not resume after that follower restarts. Otherwise each listener converts the tables itself.

### Inside the Java client: choosing a node

A reader asks two seeds, or all if they name no history, for the list of nodes, and connects to two listeners, and to more as its load grows or they fail. It asks again when a listener tells it that the list has changed.

The client sends each burst of reads to the best of up to four listeners, judged by recent latency and outstanding reads. It tries a slow listener again every second.

| Event | What the client does |
|---|---|
| A connection closes, or a node refuses a call. | It tries another node at once. A read tries sound listeners, followers and the leader before it returns to a node that failed it, unless the listeners are overloaded. |
| A read of any kind has waited a quarter of its timeout. | It also sends the read to another listener, and the second time to a follower. It avoids the silent node for 30 s, or until that answers. |
| The leader keeps refusing one write. | It pauses that write, and sends the others, in a new session if need be. |
| A read takes 1.5 to 3 times the recent mean, and at least 4 ms. | It **hedges**, by also sending the read to a second listener. |
| No listener can serve. | It reads from the followers, and from the leader as a last resort. |
| Half of the listeners are away, or were in the last 30 s. | It sends followers the reads that would wait over 50 ms at a listener. While listeners are returning, it sheds no queued read. |
| The leader answers no write for 50 ms. | It asks the voters who leads. |
| A first connection does not open in 1 s. | It tries other nodes. A new client allows 5 s for TLS, since many clients may be starting. |
| A node sends nothing for 3 s after a ping. | It closes the connection, unless it is still sending a large request. |

Ten answers earn one hedge, and a client with few reads waits up to half a second before a ping, so clients add little to an overload. Leaving a silent node is free. A client has about 64 reads in flight at each voter, or more at a follower while they queue for under 50 ms.

### Inside the Java client: flow control

A new connection may have 128 reads in flight. That limit doubles with each round trip, up to 4,096, and shrinks while answers take over 500 ms. Further reads queue for whichever node is free first.
Once the oldest read has used three quarters of its time, the newest reads go first. After a sign that a listener is overloaded, the client sends no read to a voter for 2 s, unless half of the listeners are away.

### Inside the Java client: sharing packets

So that calls can share a packet, a busy client holds a write up to 8 ms, a routed read up to 6 ms, and any other read about 0.3 ms.

### Inside the Java client: key ranges

The leader divides the keys into up to about 4,096 ranges of similar size, and splits and joins them as they change.
Ranges start at prefixes of real keys, so a tenant is shown only the ranges of its own buckets, and the next revision of the map removes the names of deleted objects.

[Routed reads](../docs/operations/routing.md) go to a range's owner, which is its first listener by rendezvous hashing, or to the next if that fails or is slow.
An owner keeps its ranges in memory, even through merges. If they would take over 85% of its memory, it caches whatever is read most instead.

### Listeners: read checks, the relay tree and catch-up: catch-up

One checkpoint is enough however long the copy takes, and no source has to retain extra log for it. The node refuses reads during the copy, and `status` shows its progress.
