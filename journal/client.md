# The client: routing, hedging and cost

## One state machine

Routing, retries, hedging and the write session are one single-threaded class, `routing.Dispatcher`, behind a
three-method network port. Each I/O thread runs its own, so nothing is locked, and the simulator runs the same class.
Whether a failed write is "not done" or "unknown" is decided in one place, `Verdict`.

## What a stat costs

The aim was 2 million reads/s on six cores, or 3 µs each. `StatCostBenchmark`, [since replaced](client-cost.md), summed the CPU time of the client's threads
against a node that does no work:

    java -XX:+UseParallelGC -Xms1g -cp 'client/target/test-classes:cli/target/lib/*' quarry.meta.client.StatCostBenchmark

| Three samples of 3 s, on a busy machine | CPU per stat | Garbage |
|---|---|---|
| Protobuf writing into the direct buffer | 2.22, 2.31, 2.16 µs | 1,504 bytes |
| Writing into an array, then one copy (kept) | 1.66, 3.86, 1.72 µs | 1,384 bytes |

The slow sample coincided with the rate falling to 0.9 million/s; the other two ran at 2.2 million/s. The garbage is
short-lived protobuf messages and futures. A hand-written codec would cut it, and was not worth a second wire format.

Deadlines first had a walk over all calls every 10 ms, and hedging another every 2 ms. Under a backlog those took 19%
of the I/O threads, just when they had least to spare. Now the client tracks the earliest deadline, and spaces its
searches for slow reads by how many are in flight.

## Hedging

`testing/bench/faults.sh` at 50,000 reads and 10,000 writes a second, on an idle 32-core machine, with five voters and three
listeners of two cores each, at `216ac0c`. The slowest read in ms, for each run:

| | Hedging off | Hedging on |
|---|---|---|
| Nothing fails | 37, 18 | 30, 11, 13 |
| A listener is paused for 2 s | 2,032, 2,015 | 22, 15, 17 |
| A listener is killed | 59, 49 | 15, 16, 16 |

### It made an overload worse

That version capped the hedge delay at 50 ms, to promise a second attempt within 100 ms, and did not charge for a hedge
away from a node that had answered nothing for that long. We reasoned that such a node does no work meanwhile. On twenty
overloaded one-core machines, where every answer took about 250 ms, every node looked like that in turn. Listeners
served up to 13,800 reads/s for 5,000 asked, and one that was refusing was sent 22,000 a second.

`ReadRoutingTest` now has both cases in virtual time:

| | Before | After (`4844b8f`) |
|---|---|---|
| Reads sent for 80,000, when each node answers every 400 ms | 159,880 | 81,200 |
| Pings in those 4 s | 1,740 | 16 |
| Reads sent in a second to a node that refuses | 640 | 10 |

The delay has no cap, every hedge has a budget, a node is pinged on one connection, and after a refusal it gets one call
at a time.

## A new leader is cold

In the same runs a planned transfer failed no request, and the slowest read took 35 to 43 ms. The slowest write took
119 to 169 ms, which misses the goal of 100.

Passing the lead around five voters twice, at 5,000 writes/s on a busy machine, shows why. The first time that a voter
led, the slowest write took 147 to 316 ms; the second time, 19 to 47. So the cost is the JVM's and not the protocol's.
We tried having each voter decide 1,600 writes against a scratch namespace when it starts (`c7bb58e`). First transfers
then took 77 to 369 ms, which is no different, and it was removed. Class-loading logs showed the time spread over Raft's
leader code, the first reads and the first proposal, with no single step to warm. It may deserve another try on an idle
machine.

## Choosing a listener

The client took the less loaded of two listeners. Reads leave in bursts, so both were usually idle, and the choice was
random. Yet on separate machines a client's median with one listener was 4.1 ms and with another 6.9, and the slow ones made the p99.

A scratch build switched settings every five seconds at 400,000 reads/s, with twenty listeners asking the voters directly.
The cost of a node is its mean latency times (256 + reads owed). Each figure is the median of 12 or 16 seconds, and only
rows of one run can be compared.

| Run | Choice | Read p50, p99 (ms) |
|---|---|---|
| First | The less loaded of two | 5.9, 13.7 |
| | The cheaper of two | 5.9, 13.4 |
| | **The cheapest of four** | 5.5, 11.2 |
| Second | The cheapest of four | 5.6, 10.4 |
| | The cheapest of all twenty, with more frequent checks | 5.0, 12.9 |
| | Of four, and hedging at 1.3 times the mean, up to one read in ten | 5.6, 10.3 |

Comparing all gave the best median and a worse p99. We take it that with reads on a few nodes, one node's hiccup is more than 1% of them. The
early hedge lowered only the slowest read, from 25 to 19 ms, and was again left out. Kept in 9d0e401.

With three listeners on one machine it makes no difference that we could measure. At 400,000 reads/s the median second's p99 was 7.7 ms with it and 8.4
without. At 360,000, doubled seconds had 25, 52, 38 and 34 ms with it, and 73, 19, 30 and 35 without. Those two runs, with 15 million keys, had an overall p99 of 69 and 22 ms. We looked because the alternating runs at 92f1ef6
were slower than those at 1b05413 on another host (a p99 of 123 to 285 ms at 500,000 reads/s, against 33 to 105). That difference is unexplained.

## A backlog buried the leader

A script paused all five voters for 2 s by mistake, ten times. That is past the lag limit, so every listener and
follower refused, and the leader was the first to serve again. Followers that stand in had a limit of 64 reads; the
leader had none, and got the whole backlog. 681,000 reads timed out there, and writes took up to 5 s. It now has the same limit (5f20cf7). That first counted the client's writes too, so that a busy writer
could not read there at all, which the independent check found (adcef3f).

## Under a lasting overload, nothing was answered

While listeners refilled under more reads than they could serve, a client's answers fell to almost none. Its
queue was in order of arrival, so once it was a time-out long, each read left just before its deadline and expired at the node.
In `ReadRoutingTest`, a node that can answer 40,000 of 100,000 reads answered none of them in time. Now the newest go first
once the oldest has used three quarters of its time, and over 35,000 are answered. A backlog that clears sooner stays in order, which
gives it the shortest worst wait. This has run only in that test and the simulator.

## A hedge can meet a paused node too

On separate machines, three relays were paused at once, and a few reads took 4 s. A read had at most two attempts, and a node that
has just stopped looks as well as any other. `ReadRoutingTest` showed it with five of eight paused: 3,023 ms, until the
connection was given up. An attempt on a node that ignores pings may now be hedged in its turn, and the test's slowest read is within 400 ms.

## Details that the manual leaves out

These held for 0.6.0.

### The Java client: writes and batches

Batches of 32 keys or more have a low priority. The leader accepts up to 250,000 of their keys a second in all, or 100,000 while at least

### The Java client: snapshots

A resumed snapshot waits ten minutes for a node that is away. `summarize` and `listBuckets` start again elsewhere by themselves.

### The Java client: errors

The client retries every call until its deadline, and a retried write [takes effect only once](../docs/concepts/retries.md). The deadline holds to within a third of a second, even if a callback blocks the I/O thread. Nor can such a callback hang `close()`, which fails the calls in flight.

The code `WRONG_CLUSTER` has three causes:

- The client or token belongs to another cluster, or to another [history](../docs/concepts/histories.md) of this cluster. A client keeps to the first history that it meets, so create a new client after a restore.
- The session has seen entries that the voters have since lost, because they all went back to old disks. The session's token is refused too. Check your last writes, and continue with `newSession()`.
- Another cluster, or a history that the seeds do not name, answers at every seed and every known voter. If it answers at only some of them, calls that fail get `UNAVAILABLE`.

Use [seeds that name the history](../docs/concepts/histories.md#naming-a-history). With bare seeds, a new client first connects to all of them, and gives `INVALID_ARGUMENT` if they belong to two clusters or histories.

### Check once, then read in one round trip

A default read takes a second round trip, in which the listener checks with the voters. The proxy and the connector check on every call, but a Java job whose input is already complete needs to check only once:

```java
client.readIndex();   // The check. The session has now seen every acknowledged write.
String token = client.cursor().token();
// In each executor:
Session task = client.resume(Cursor.parse(token)).withMaxStaleness(Duration.ofSeconds(2));
```

The task sees everything written before the check, and its own writes, but may miss what others wrote in the last 2 s. The job's writes through S3 count as others', so call `readIndex()` again after them.
