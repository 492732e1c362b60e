# Routing reads by key range

## The problem

At two billion keys a listener caches a tenth of its store. Clients chose listeners without regard to the key, so all listeners cached the same pages. With twenty listeners at that ratio,
55% of reads waited for a disk, though the fleet had memory for the store twice over.

An earlier prototype had compared the options on four listeners. Hashing keys left 0.40 pages a read of 0.45, hashing folders left 0.34, and ordered ranges left 0.06. A page holds several
folders, so only ordered ranges give a page one owner. The limit is no disk reads at all for clients' reads, which leaves the reads of merges.

## The design

| Choice | Why, and what lost |
|---|---|
| The leader logs the map as one setting | All nodes and clients must cut at the same keys, and each listener's runs end at different keys. Cutting at keys with a rare hash needs no log, but needs an index of such keys, and gives exponentially distributed sizes. It was not built |
| Cuts come from RocksDB's size estimates | The first map of 4 million keys had 3,871 ranges, and took 3.3 s of one thread. The estimates leave out the write buffers, so the leader flushes first whenever the keys have doubled |
| Owners are not logged | Every node derives them from the directory by rendezvous hashing. A client knows a dead owner's successor without asking anybody |
| Listeners find the hot ranges | The prototype's plan had each client spread the ranges that were hot for it. But an executor that reads one table would spread that table over the whole fleet, however cold it is overall |
| The range router never holds a read | If no owner is well and connected, the ordinary balancer takes the read. The client's single queue therefore cannot block behind an owner |
| Only busy clients route | Five reads a second for each connection bounds a listener's routed connections by its load |
| Kept pages are not pinned | Unrouted reads, such as all those over S3, can push out kept pages that nobody reads |

## Twenty listeners

One voter, twenty listeners and the generator shared four cores of a loaded machine, so latency and CPU time mean nothing here. There were 4 million keys of the mix, pools of 10.6 to 10.9% of the store,
buffers and runs a sixteenth of their usual size, and 14,000 reads/s without TLS. Each figure is a window of 2 to 5 s in one run. The generator reported no failed or wrong read.

| | Writes/s | Reads that waited for a disk | Pages read for each read, merges included | Pages written for each read | Busiest listener against the mean |
|---|---|---|---|---|---|
| No routing | 1,000 | 56%, 54% | 0.74, 0.73 | 0.21, 0.17 | 2.0, 3.6 |
| Routing alone | 1,000 | 3.7%, 2.5% | 0.17, 0.15 | 0.14, 0.14 | 1.24, 1.24 |
| Routing, and listeners keep their ranges | 1,000 | 10%, 6.4%, 1.5% | 0.14, 0.12, 0.07 | 0.05, 0.06, 0.06 | 1.46, 1.34, 1.41 |
| The next 8 s, after one owner was killed | 1,000 | 2.7%, 1.1%, 1.1%, 0.9% | 0.11, 0.09, 0.08, 0.08 | 0.09, 0.07, 0.07, 0.07 | 1.38 to 1.52 |
| Routing and keeping | 0 | 2.3%, 1.4%, 0.8% | 0.052, 0.038, 0.048 | 0 | 1.32, 1.28, 1.36 |
| The same, and 6,000 reads/s of one key | 0 | 0.4%, 0.7%, 0.4% | 0.016, 0.022, 0.016 | 0 | 1.18, 1.21, 1.20 |
| Listeners keep their ranges, but the client does not route | 0 | 54%, 55% | 0.63, 0.66 | 0 | 6.3, 2.6 |

- **With writes, merges read most of the pages.** Every listener merges every write, and routing cannot change that. The first two rows ran later than the next two, and merged twice as much,
  so compare their waits and not their pages.
- The third row's first two windows came 9 to 19 s after the writes began, while the listeners were probably still compiling their write path. The second row's began after 19 s.
  In the later windows, keeping ranges lowers the waits from about 3% to about 1%.
- A range had only 1,000 keys here, so nearly every page of 1,000 ran into the next range. We estimate that at 0.02 pages a read. At two billion keys a range has 500,000 keys.
- No piece of a hot range is made smaller than 100 reads/s, which was a seventh of a listener's reads here. `RangeHeatTest` runs the same code at 100,000 reads/s:

| Ranges of the table that takes 30% of reads | 1 | 3 | 10 | 30 | 100 | 300 |
|---|---|---|---|---|---|---|
| Busiest listener, with one owner for each range | 6.64 | 2.81 | 2.43 | 1.44 | 1.27 | 1.26 |
| After five rounds of reports | 1.11 | 1.10 | 1.22 | 1.23 | 1.25 | 1.25 |

## One two-core listener

A temporary build showed one listener nineteen others that did not exist, and drew the generator's keys from that listener's ranges. Its pool was a tenth of its store, and 20,000 writes/s ran.
The voter and the generator shared the other two cores, and the machine's load was about 80 on 32 cores.

| | Reads that waited | Pages for each read | Request loops' CPU for each read, applying included | p50; p99 |
|---|---|---|---|---|
| All keys, 40,000 reads/s, for 12 s with no doubled second | 56% | 0.81, 0.88 | 19.5, 20.1 µs | 3.5; 7.7 ms |
| Its own ranges, 120,000 reads/s, for 20 s with a doubled second | 0.0 to 0.1% | 0.015 to 0.030 | 5.0 to 5.5 µs | 4.4; 373 ms |
| The same again | 0.2% | 0.04 | 7.1 µs | 7.0; 614 ms |

**These runs do not show 120,000 reads/s within a p99 of 10 ms.** In the last run the doubled second left a backlog for three seconds, and most calm seconds had a p99 of 11 to 92 ms. The listener's loops
took under half of its two cores, so we suspect the cores that the generator shared with the voter. It needs a run on an idle machine.

## Where the data fits

With pools of 1.5 times the store, the same cluster stopped routing by itself. At 40,000 reads/s, a profile found routing code in none of 2,966 samples of a listener's request loops,
and in 11 of 7,047 samples of the client's I/O thread. The thread that follows the directory took 0.3 ms a second, or 1 ms with routing on.

## When routing pays

At first, routing was on whenever the store was larger than a pool. [On 500 machines](thousand-nodes.md#routing-by-key-range-costs-packets) the pools held nearly all of it, and routing doubled the p99.

| Rule | Verdict |
|---|---|
| A fixed share of the store, such as a half | Not built. Routing adds 0.1 packets a read for a very slow or very busy client and 0.7 for one in between, so no one share is right |
| The listeners' measured misses | Not built. Routing removes the misses that justify it, so it would turn itself off and on |
| The measured cost of a page and of a packet | Not built. A tunnel's or a host's work does not show in a node's CPU time |
| **Each client thread counts both, and a trip to the disk weighs as much as a request's packet with its reply** | Kept, as `RoutingGain` |

Listeners report the share *m* of the store that their memory holds, and the directory gives the mean. With *G* owners, a read saves min(1, *Gm*) - *m* trips. The *k*-th read of a burst of 2 ms adds a packet with
a chance of (1 - 1/*G*)^(*k* - 1), except for the first. That comes to at most 0.74 packets a read for 24 owners, so an eighth, which saves 0.875, is routed at every rate despite the margin of 15%.
The two loads that suffered on 500 machines add 0.63 and 0.35, against about 0.15 saved. That run did not record the pools' size, so the 0.15 is our estimate.

Twenty listeners, a voter and the generator shared four busy cores, with 1.5 million keys, 6,000 reads/s, no writes and no TLS. Each row is one window of 5 s, on the same nodes and in the order run.
Segments are all those sent on the machine, so they include replies, acknowledgements and read checks. No read failed or was wrong.

| Pool, of the store | Client | Routed | Pages a read | Segments a read |
|---|---|---|---|---|
| 13% | New | Yes | 0.014 | 3.14 |
| 13% | Old | Yes | 0.014 | 2.82 |
| 13% | New, with `--max-listeners 19` | No | 0.64 | 1.36 |
| 89% | Old | Yes | 0.016 | 2.12 |
| 89% | New, twice | No | 0.33, 0.25 | 1.30, 1.33 |
| 74%, eight listeners | New, old, new | No, yes, no | 0.12, 0.012, 0.093 | 1.10, 2.32, 0.95 |

- At 89% the pools were still cold, since each listener had seen only a few thousand reads. The rule goes by the warm figure, which we expect to be under 0.1, and so ignores that routing warms a fleet sooner.
- At 74% the new client fetched the map once in each run, so it chose to route for a while, though not in the window.
- At 13% a saved trip was 0.63 pages and not 0.87, and routing added 1.5 to 1.8 segments. So the rule leans towards routing.
- It takes keys to be read evenly. Skewed reads miss less than it thinks. It also takes reads within 2 ms to share a packet, which a caller that awaits each reply does not do.
- Where a packet costs many pages, slow clients can still swamp listeners that cache little.

## What failed

**Passing over slow owners by the balancer's rule.** That rule goes by a mean of 512 reads, and tries a slow node once a second. After a slow start, owners stayed shunned for tens of seconds, and their reads
went to other listeners' disks: 36% of reads waited, falling only to 14% after 25 s, and the busiest listener had 4.8 times the mean. An owner now counts as slow only if its last read was slow too,
and one in 256 of its reads still goes to it. The table above has the result, on listeners that had also run for longer.

**Groups of equal size.** With at most `ceil(n / 24)` listeners in a group, going from 49 listeners to 48 gave the others 33% new ranges to load. With a limit of twice the mean size, it is 8%.
For the loss of one of 20, 25, 36, 48 and 100 listeners it is 5%, 10%, 19%, 14% and 5%. Weighting the hash by a group's size keeps the load even.

## Zones

Rendezvous hashing over one zone's listeners picks the fleet's owner whenever that owner is in the zone. So, up to 24 listeners, a listener's ranges within its zone include its ranges within the fleet.
It keeps the larger set if that fits, and otherwise the smaller, and clients with and without a zone can share a cluster with no setting for ownership.

The default, a client without a zone, uses the whole fleet. That rests on the prototype's simulation of two billion keys, and was not measured again: 0.00 pages a read for a fleet of twenty,
0.01 for a zone of ten, and 0.14 for a zone of seven.

In the simulator, three zones of six listeners settle at one relayed copy between zones, which goes into the leader's. At first the tree was still getting shallower after ten seconds, because a listener
counted the listeners of all zones as rivals for the vacancies in its own. The loss of a zone has been run only in the simulator, at 300 reads/s.

## At a fiftieth of the size

`testing/bench/ranges.py` ran 40 million keys, with pools of 212 MiB, buffers of about 3 MiB and 4,061 ranges, so the store had the three levels that it has at two billion. Ten million writes had aged it.
Everything shared four cores of a machine at a load of 50 to 70, without TLS. Each figure is one window of 12 to 30 s. No answer was wrong. The cgroup allowed 724 MiB, since a JVM does not shrink with its keys.

### Pages that reads wait for

Twenty listeners took 5,000 reads/s from two ordinary clients, and 200 writes/s. They ran only the quick compiler, and still filled the cores: the median read took 70 to 100 ms.

| | Reads that waited; pages for each read | The same while one table takes 30% | The busiest against the mean, in each |
|---|---|---|---|
| Before | 18%; 0.19 | 7.8%; 0.094 | 1.45; 1.72 |
| Ranges that a listener has lost leave the pool first, and any change loads all its ranges again | 21%; 0.22. Another run had 10%; 0.11 | 7.5%; 0.081 | 1.39; 2.11 |
| **An owner also loads its runs' indexes, and the hash indexes above the base** | **0.6%; 0.013** | 1.0%; 0.017 | 1.43; 2.08 |

While a fleet starts, each listener briefly owns more than its twentieth, and that pushes out pages that were loaded once. Every stat asks the hash index of each level above the base, so those pages came back one miss at a time.
A busy listener would get over that in seconds: a lone one at 60,000 reads/s had 0.0005 pages a read before these changes. The middle row gained nothing that we could measure here.
It stays because two cases in `KeptRowsTest` lost about 120 pages of kept rows without it, and under five with it.

We first blamed hedges, and then the rule that passes over slow owners. A client without hedges had 15% waiting, against 12%. Counters in the client showed that it passed over 0.5 to 3% of owners, while 10% of reads waited.

**The busiest listener misses the floor of 1.5.** No piece of a hot range is under 100 reads/s, which is 40% of a listener's reads here. By our arithmetic that explains about 1.4, and we did not find the rest.

### Pages that merges read

One listener, told of nineteen that did not exist, took 20,000 writes/s. A temporary log counted each job's pages over 47 flushes.

| Pages for each flush | Into the top level | Into the middle | Into the base |
|---|---|---|---|
| In the job's input files, indexes included | 2,110 | 3,550 | 1,200 |
| Read from the disk, now that the top level stays in the pool | 1 | 2,650 | 1,020 |

Keeping the top level thus saves about a third, for a twentieth of the pool. Whole runs read 0.37 pages a write before, and 0.25 to 0.30 after, though at different ages of the store.
Every listener merges every write, so the floor of 0.05 needs at least seven reads on each listener for each write. Audits come on top: two of the twenty were reading about 800 pages/s without traffic, which we take for theirs.

| Also considered | Verdict |
|---|---|
| Other owners' rows of the middle level take idle frames | Built, and removed. Rows and indexes already fill 95% of the pool, so it kept nothing |
| Dropping other owners' indexes and filters to make that room | Not built. Reads need them when a site is lost |
| A top level of an eighth of the pool | Not built. By the model, merges would read a third less and write a fifth more |

Our first version kept nothing, because a set of keys without an upper bound counted as empty. The second let one huge flush push out kept rows, which an existing test caught.

### One listener

| Reads/s | Reads that waited | Pages that a read waited for | CPU for each read, applying and merging included |
|---|---|---|---|
| Its own ranges: 60,000; 80,000 | 0.01%; 0.05% | 0.0005; 0.0007 | 17 to 19; 15 µs |
| All keys, 40,000, before | 48% | 0.60 | 35 µs |
| All keys, 30,000, with the top level kept, and the idle frames | 48% | 0.58 | 42 µs |

The voter and the generator filled the other two cores, so every run with a doubled second had a p99 of 65 to 1,100 ms. At 120,000 reads/s, 42% of the reads were refused while the listener used 1.1 cores.
Ageing at 40,000 writes/s had a tenth of its writes refused too. Neither floor is shown. With all keys, a profile gave 13% to `io_submit`, 19% to taking pages and resuming reads, and 15% to merges.

### Range routing in HAProxy

[A prototype](range-proxy-prototype.patch) has a Lua function search 4,096 ranges and name the server, in front of nginx. In seven pairs of turns it added 0.4 to 6.5 µs to the proxy's 17 to 24 for a request, with a median of 2.3. `curl` got a 200 in each turn that we checked, but `h2load` counted every reply as failed, apparently for want of a reason phrase.
By the profile above, an owner saves a listener about 11 µs a read, so it would probably pay. We had expected the lookup to cancel that, as the prototype's 5 to 15 µs would have.
It is not in the proxy's configuration. Nothing yet brings the map and its owners to the proxy, the function knows neither listings nor hot ranges, and it has not run in front of listeners.

## Not done

- HAProxy did not route by range until [0.6.0](one-pass-proxy.md#routing-by-key-range).
- A fleet whose reads all come from slow clients gains nothing. Forwarding reads between listeners would serve both cases, at the price of a second hop.
- A merge puts kept pages straight into the pool. Its gain over reading them back afterwards was not measured by itself.
- Nothing here ran with more than 40 million keys. The fleet was not run again where the data fits.

## Details that the manual leaves out

These held for 0.6.0.

### Key ranges and zones: routing by key range

Clients pass over an owner that is down or slow, and spread a hot range within about five seconds. Routing stops when most listeners have a tenth more memory than their store needs.

- Reads of a client that is older than 0.4.0, sets `readFrom`, or sets `maxListeners` below the number of listeners.
- A client's first thousand or so reads, and all of them if an I/O thread makes fewer than five a second for each listener.
- Reads for which routing would not pay. It always pays if seven or more listeners each cache an eighth of the store, and seldom if each caches most of it.

More than 24 listeners form 24 groups, and these rules then count groups.
