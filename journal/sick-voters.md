# A slow voter, and what a voter's link is for

## Problem

A leader that was 100 ms late, short of bandwidth or on a throttled disk went on leading, with a write p99 of 0.3 to 9 s. Only a sync that hung
for 1 s, or 2 s without an apply, moved it. Figures here are from single runs on separate machines; [performance.md](release-0.3.0-figures.md#sick-machines) has the latest.

## Why a slow disk held up writes

We suspected the log, since a leader stops applying when 24 MiB wait for its disk. That was wrong. With the disk at 200 operations/s, seven
samples of the threads found the log's writer idle, and nearly all 32 readers waiting for pages. A leader decides each write on its old
row, and no follower can do that for it. We did not find why rows of so small a store were not in the page cache. The cure here is to give up
the lead: the slowest write then took 184 ms, where 160,000 requests had failed at one generator.

## The rule (6e36c09)

Voters ping each other once a heartbeat, and the answer carries the voter's times. A leader's cost is its round trip to a majority, its wait for
rows, and a quarter of its sync and apply. It adds up how much a clearly better voter would have spared, and hands over at 0.6 s.

- **Followers must measure among themselves.** The leader's own round trips cannot tell a slow leader from slow followers.
- **Pings use the control lane.** Behind entries, they would make every bulk load look like sickness. A full link under fair queueing shows
  instead as entries in transit, beyond 100 ms.
- **Reads are timed at the disk, not in their queue.** A gap between decisions, our first measure, misses a disk that is slow and steady. A write's
  whole latency would move the lead at every overload.
- **An overload of the leader alone cannot be told from sickness** without trying another. We thought of comparing throughput with the best seen, but a
  late leader and a full one both deliver about their best. So the lead moves once, and the successor must serve well before it may move again.
- **A candidate offers the mean of its usual and its worst disk times.** With the worst alone, a leader 30 ms late was not replaced within 2.5 s in the simulator.
- **Status uses medians of 2 s.** With the rule's 0.25 s it named healthy voters.

### Loss

| Signal | With 5% of the leader's packets lost |
|---|---|
| Half the third-worst ping of 5 s (6e36c09, since removed) | 7 to 11 ms against 4, since TCP mends a busy connection at once. It moved after 23 s. It also keeps a new leader's cold start on record for 5 s |
| The kernel's share of resent segments, times 0.8 s | The share was 0.65%, not 5, and the lead never moved, with p99s of 122 and 147 ms |
| The same, times 4 s | By that share it moves within about 4 s. Not run on machines |
| **The share on the node's own links** (`430f3488`) | It reads 4 to 6%, and 1% for 1% |

The kernel's share was so low because the machines' tunnels use TCP too, and their segments counted. Any other busy program would do the same. Each link's `TCP_INFO` has no such
fault, lets us subtract segments that were resent needlessly, and tells peers apart. A leader leaves out the peer to which it loses most, since that may be the peer's fault, while a
candidate leaves out none. Samples were a second apart, so under a shared loss the leader could notice first and move. They are now 200 ms apart, and `SickVotersTest` again allows no move.

### Other programs on the leader's cores

[Short time slices](time-slices.md) hid this sickness from the rule. Under 32 busy loops the leader's pings took 11 to 28 ms while its writes took 0.5 to 1.4 s, and it stayed for 9 s.
Counting the writes' wait would move every cold leader, and every overloaded one. What differs is who has the processor. So a voter says when its machine has no idle time and others' urgent work takes
over 40% of it, and such a leader's times count four times against a voter that is not so placed (`974a4e4b`). We first ranked contended candidates last, and a review found that one far voter with spare cores then hid
all the near ones (`da496480`).

### A leader that runs in bursts

A leader that ran for 20 ms in every 100 kept writes slow for 5 to 15 s in one run on a busy machine, though not in three on an idle one. We had blamed the busy machine.
The simulator shows a cause that needs no load. The leader's timer is overdue whenever it wakes, so it sends its pings then, and has the answers before it stops again.
It therefore times itself only while it is well. It gives way only if a sync or a ping happens to span a stop often enough. We did not repeat the run on real processes.

A voter now also notes how late that timer fires, and counts a round trip as at least the median of the last five. One long pause moves nothing, and a throttled follower
makes a poor offer, so it is not chosen. `SickVotersTest` has the case as `THROTTLED`, which failed before.

### A full disk

The rule could hand over to a voter that was short of space, which refuses new keys and hands back after 2 s. It now passes those over, unless the leader has hung or is short too (`3e606f53`).

## A leader that cannot hear

Its heartbeats kept the followers loyal until it stepped down. They now say when it has heard no quorum for 75 ms, and then count as
silence. A successor led 0.45 s after the cut. The slowest write still took 1.4 s: we take it that clients wait at the old leader until it steps down at 1 s.
Stepping down sooner has not been tried.

We could not reproduce a listener's 2.4 s without reads while two followers are cut from the leader. The slowest read took 373 ms on
machines, and under 600 ms in the simulator, where a listener sometimes moved from one of the two to the other.
It asked a new parent only for a commit that was 100 to 200 ms old, which the other had too. It now asks for one that is 25 to 50 ms old, and looks four times as often (`3e606f53`). The test's limit
fell from 600 ms to 250, and holds on 60 seeds. A one-core listener asks only its parent, so under such a follower it still waits over a second.

## A far site

Two things sent near reads the long way.

- A near listener kept a far parent, since its patience is 100 ms. Each node now knows how late it gets entries, and moves to a parent that proves clearly nearer.
- The client tried each slow listener once a second with a whole burst, and could draw four far ones to compare. Seven far listeners of twenty got
  0.8% of the reads in the scripted cluster, and now under 0.1% (6e03202). Our first version did nothing: it looked for a mean above the value at which samples are capped.

With the first change alone, a near generator's read p99 was 70 ms, against 28 to 38 without the fault. With both it was 37, against 23 to 35.

## Replication first

A voter's pings show a queue at its own end when all of them lengthen together. Copies and backlogs share a rate that climbs until then, and falls by a
quarter. A child may always have as many bytes as the log grows by, so pacing never starves it. Restarting all listeners on 400 Mbit/s links then cost
writes 1.2 times, where it had cost 6. The links carried at most 250 Mbit/s, so on busy machines the rule errs low, and fills take longer.
Reads sent on to voters, up to 95,000 a second, are limited only by the client; a voter does not refuse them for its link's sake.

### Busy processors looked like a full link

The fault runs then found voters sending copies at the floor of 1 MiB/s, which is 35 hours at two billion keys. A ping waits for two core threads, so
a busy machine lengthens all of them, as a queue does. The rate collapsed once about 36% of the looks were late. The kernel's own round trip would leave out
our threads, but not a busy host or tunnel, so we did not try it. A floor tied to the configured limit would fill a narrow link.

The rule now asks whether the delay is its own doing (`f853f09`). It stops sending until the delay has stopped shrinking. What is left is noise, up to 50 ms, and
is allowed for, fading over a few seconds. These figures are from the model in `BackgroundSendRateTest`: a link of 125 MB/s, a tenth of it replication.

| Delay that is not the link's | Before: MB/s | With the pause: MB/s; mean queue, ms | **And a slow rise near the last full rate** | That rise at 2.5% a look, not 1.5 |
|---|---|---|---|---|
| None | 88; 2.2 ms | 86; 3.1 | 94; 0.7 | 91; 1.2 |
| Always 10 ms | 1.0 | 71; 3.3 | 69; 2.3 | 69; 2.5 |
| 12 ms at half of the looks | 1.5 | 69; 1.9 | 19; 0.2 | 41; 0.6 |
| Exponential, 8 ms on average | 1.1 | 70; 5.9 | 59; 1.8 | 65; 3.9 |
| 5 to 30 ms for half of each second | 1.3 | 77; 9.6 | 83; 3.9 | 81; 6.9 |

Noise that ends by chance during a pause still lowers the rate, which is the third row. We took the shorter queues, since replication comes first. The test's
limits were set after these runs. A link that replication alone fills gives a copy 0.5 MiB/s.

On real processes, three voters at 5,000 writes/s shared six cores with twelve busy loops, and a follower sent 397 MB in 6.4 s. That is one run, with no run of the old rule beside it.

### The tree's shape

| Twenty listeners, in the model at 400,000 reads/s | Busiest follower's streams, to the leader's 4 | Read p50, p99 ms |
|---|---|---|
| Up to six to a follower, by chance (before) | 6 | As the next |
| **Evened out** | 5 | 6.1, 8.4 |
| Four to a follower, and four a level deeper | 4 | 6.1, 11.6 |
| Two to a follower | 2 | 7.9, 11.7 |

A second level costs 3 ms of p99, which would break the limit of 10. `--max-children 4` on voters makes that trade for narrow links.

Compressing the stream again gains little. On 16 MiB of a follower's log, `zstd -1` gave 1.13 times as one stream and 1.10 in blocks of 4 KiB, and LZ4 1.01.
At 595 MB/s it would add only some 10 µs to an entry at each listener, but it saves half as much as a fifth child costs, and needs a new wire format. It was not built.

## Details that the manual leaves out

These held for 0.6.0.

### Failover: a slow leader

Each voter times its round trips to a majority, its syncs and its applies, and the leader also times its store reads.
The leader hands over to a voter that would take less than half as long, with 10 ms to spare. That takes 0.6 to 3 s, depending on the difference.

- The leader stays if all voters are equally slow, and during its first 2 s. After that it may hand over even if you chose it with `voter lead`.
- An overload moves leadership only once. The successor stays until it has performed well for 5 s, or for at most 10 minutes.
- One cut link does not unseat a leader that still reaches a majority.
- A leader hands over if a sync or apply hangs for 1 s, unless the others hang too.
- It also hands over if a store read hangs for 1 s, or 2 s in a large batch. Its successor allows 5 s at first.
- The successor's log must not be behind. Nor may it be low on disk space or memory, unless the leader hangs or is low too.

A voter is also treated as slow if it runs only in bursts, as under a container's CPU quota, or if most other voters have been unable to open a new connection to it for 10 to 20 s. On Linux, so is a leader that is losing packets, or whose cores other programs have filled.

### Failover: voters that answer and do not work

A voter can answer heartbeats while its disk hangs, so the cluster judges its health by progress on the log. Receiving part of a large entry is progress too.

| Situation | What happens |
|---|---|
| For 1 s, a follower receives or stores none of the entries that it lacks. | It is treated as failed in `status`, in a change of voters, and in the choice of a successor. |
| For 2 s, the leader brings no entry any nearer to a quorum. | It steps down, and lets the other voters campaign first. This time doubles with each term that commits nothing, up to 32 s. |
| For 10 s, a handover waits for entries that leave the leader too slowly. | The leader steps down, if it has committed in its term and the others are a quorum without it. |
| For 10 s, none of the store reads for a write ends. | The write gets `Unavailable`, and those behind it go on. |
| Most voters' disks hang. | The leader stays, since no other voter could commit either. `status` names those voters, and exits with 5. |

### Failover: addresses and silent links

Every connection checks the id of the node that answered. Nodes resolve a host name at each attempt and try all its addresses, and each address of a seed's name is a seed, for clients too.
The `quarry-meta` command caches DNS results for 1 s. A node replaces a connection that has been silent for 4 to 5 s.

A leader hands over if its clock is more than a minute from a majority's time, or is outside its certificate's validity while no majority agrees on the time.
