# Filling listeners at the hardware's speed

**Problem.** One listener filled from another at 49 MB/s, which is 35 minutes at two billion keys. Ninety-five one-core listeners with 50 million keys took 422 s.
A listener with no room for two stores stayed down.

## The roofline

| Limit | Here |
|---|---|
| Direct writes of 1 MiB, one at a time; of 256 KiB | 576; 336 MB/s, one `dd` each |
| Buffered writes with one sync; direct reads | 900; 968 MB/s |
| A link | Its rate, and one window in each round trip. The old window of 1 MiB allows 17 MB/s at 60 ms |
| A crowd | Each member must receive every byte once, and on average send it once. So a core's time for both bounds any design |

## One copy

`testing/bench/fill.py` copied 902 MB over TLS from an idle listener. The voter, both listeners and a simulation shared four cores of a machine at a load of about 60.
The receiver was a fresh, untrained JVM. The variants took three turns each, and the load fell meanwhile, so every first turn was the slowest. Each row adds one change.

| | MB/s: median, range | CPU, ns a byte: source; receiver |
|---|---|---|
| Before, at the limit of 96 MiB/s for four cores. One run, under light traffic | 65 | 2.4; 3.8 |
| No fixed limit, and direct reads | 155, 114 to 185 | 2.1; 3.8 |
| A window sized to the link | 239, 171 to 261 | 1.7; 3.1 |
| Chunks of up to 1 MiB | 315, 255 to 359 | 1.5; 2.7 |
| Summing bytes as they arrive, and not reading the file again | 364, 294 to 381 | 1.3; 2.3 |
| Direct writes | 347, 294 to 379 | 1.4; 2.2 |

**Direct writes gained no speed here,** against our guess. They stay because a listener never reads its runs through the page cache. A member of a chain writes through the cache, so that passing on needs no read.

The result is 1.7 times the time of direct writes alone, so the goal of 1.5 is missed. In a profile of the receiver's first six seconds, the compilers took almost four times the CPU of the copy's threads.
Within those threads the largest items were the socket and TLS, at a tenth each. We did not try several writes in flight.

With 20,000 reads/s and 5,000 writes/s, and the generator on the same four cores, three copies ran at 147, 162 and 179 MB/s. No read failed or was wrong. Most seconds had a read p99 of 14 to 45 ms,
against 9 to 37 before the first copy. Two seconds reached 150 ms, about when a receiver was killed and its folder deleted. **That run does not show the floor of 250 MB/s under traffic,** which needs separate cores.

A later run logged the pace, with 1,040 MB and the same traffic. The copy ran at 253 MB/s. The pace began at 192 MiB/s, never found harm, and after half a second stayed above what was sent, so the shared cores probably bound it.
A second copy began as the traffic ended. The pace held it at 200 MB/s for the two seconds in which it waits for samples, and then it ran at 520 to 770. `dd` wrote 1.8 GB/s. Nothing was changed.

Through a proxy that adds 60 ms to the round trip, and shares the same cores, two copies ran at 187 and 192 MB/s. The old 17 MB/s is calculated.
A proxy hides the delay from TCP. On a real link, Linux's default send buffer of 4 MiB allows at most 70 MB/s at 60 ms, so the manual says to raise it.

### Pacing

| Signal | Verdict |
|---|---|
| The machine's load | Not built. It misses the disk and the link, and a copy that uses idle cores does no harm |
| **The mean time of reads, and of a voter's syncs** | Chosen. It is the harm itself, and the metrics already sample it |

The usual mean is learnt while nothing is sent, or at the least rate. So reads that slow down for another reason hold a copy back for about ten seconds, and not for its whole length.
`SendPaceTest` tests the rule on a model. We have no real run that compares it with no pacing.

## A crowd

`FillStudy` runs the real protocol on one-core listeners under 20,000 writes/s. A conversion costs 1.2 µs a key, and a follower has two cores to spare.
"Dear" machines take 21 ns to send a byte, as measured through tunnels, and 6 to receive it. "Cheap" machines take 5 and 4. Only the 21 was measured.
The old protocol takes 514 s for 100 dear listeners, where 95 real ones took 422. Each figure is one seed.

| Listeners, millions of keys | Machines | Design or fault | Median; last, in s |
|---|---|---|---|
| 100, 50 | Dear | Before: a fixed rate, two receivers each, and every listener converts | 444; 514 |
| 100, 50 | Cheap | The same | 380; 408 |
| 40, 15 | Cheap | Chains that carry tables | 37; 38 |
| 40, 15 | Cheap | **Chains that carry runs, which followers have converted** | 22; 24 |
| 1,000, 50 | Dear | That design | **167; 179**, of which 33 to convert, 120 to copy and the rest to replay |
| 1,000, 50 | Cheap | That design, before the last fix below | 86; 115 |
| 1,000, 15 | Cheap | The busiest voter loses power | 36; 51 |
| 1,000, 15 | Cheap | It slows to 3 MB/s | 30; 73 |
| 40, 30 | 10 and 5 ns | One listener in 20 dies; writes at 3 MB/s; sends at 3 MB/s | 55 each; 59, 60, 60 without the slow disks themselves |

Six real listeners that each saw one core filled from a voter with 16 million keys in 48 s, all on the same four cores. The voter converted once, in 18 s, and the listeners formed two chains.

### Who converts

| Option | Verdict |
|---|---|
| The first listener converts, and passes on the runs. This was the plan | Not built. On one core it receives, converts and only then sends. That is slower than letting every listener convert at once |
| The same, sending runs while they are written | Not built. One core still does all three, so it only ties |
| **A follower with twice the listener's cores converts** | Chosen. It needs room for a second copy, and its runs do not outlast a restart |
| The follower sends runs while they are written | Not built. It would save up to 30 s, but needs manifests that grow, and sends rows whose digest is not yet checked |

The digest is now checked by range, on the conversion's threads. We did not time that alone. On one thread it took a quarter as long as a conversion on two.

### How a chain forms

Following referrals to a chain's end is serial, and a first contact can take over a second. So each listener draws a ticket, and finds its predecessor in the directory. All links then form during the conversion.
One chain of 1,000 would add an estimated 35 s of delay. Four chains fit the places of two followers, which leaves a majority untouched.

A slow link does not show which end is at fault. The receiver first blames its source, which goes to the end. If the next source is slow too, the receiver goes there itself.
The usual rate is among the best in the directory, since one slow member slows everybody behind it. A lone listener has no rate to compare with, so it stays with a slow source.

Files of different checkpoints are never joined. A receiver goes on from another node only for the same checkpoint id, and otherwise keeps only files with the same size and checksum.

**Only the run with 1,000 showed one fault.** A listener asked its parent, a third follower, which began to convert and then sent tables. Apparently it had become the leader.
Listeners received 15% more than one copy on average, and some copied nearly all the tables before they started again. We first blamed the time until the leader is asked as a last resort, and then the order of the voters. Changing them did not help.
Listeners now leave such a parent alone, and a follower that becomes the leader stops converting.

## No room for a second copy

| Proof that the old store is no last copy | Verdict |
|---|---|
| The eras show that the checkpoint includes it | Not enough. The source may hold only part of the files, or be left over from lost voters |
| **That, and the spool leads from the checkpoint to an entry that a majority has just confirmed** | Chosen |

Swapping in an empty store under a running node could let a read that was admitted earlier find nothing. So the node points its folder at an empty store and opens it again, as it does after damage.
On a disk that was too full for the old store's own merge, the node could fail several times before it got its proof. [That merge now waits](bugs/old-stores-merge-delays-its-drop.md).

## Replay or copy

A store is copied at about 300 MB/s. An earlier estimate for replay with full-size merges is 80,000 changes/s, or 8.4 MB/s of log. So the log now keeps a thirty-second of the store,
up to 2.5 GiB, which is twenty minutes at the peak rate. That costs about four more seconds at a start. Stores under 16 GiB are unaffected, and we have not run a larger one.
