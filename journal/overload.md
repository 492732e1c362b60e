# A client under overload, and one that is stuck

## Overload

A client could not tell a listener that was overloaded from one that had failed. Both refuse or fall silent, and the answer to both was
to read from the voters. One earlier run sent 378,000 reads there and took the write p99 from 10 ms to 420.

- **Mark the refusal** (`Cause.OVERLOADED`). That is not enough by itself: an overloaded listener also answers pings late and falls
  behind the log. So a listener that was near its window in the last 2 s is waited for, whatever it says now. The price is up to 2 s
  more for a failover to the voters when every listener is cut off while saturated.
- **Shrink the window** when answers take over 500 ms. Otherwise a thousand clients may each put 4,096 reads at one node, which then
  works on reads whose callers have given up. A lower threshold would throttle a cluster that is slow but not loaded.
- **Refuse early.** With the generator's 524,288 calls in flight, the queue held over 3 s of work. Refusing whatever had waited some fixed time
  would also fail a job that submits 50,000 stats at once, or keeps a deep pipeline, and those finish in time. Serving the newest
  first leaves the backlog in place after the surge. So refusal begins only once the queue has kept growing for a second.

`OverloadTest` checks this in virtual time. On real processes, with three voters and a listener pinned to one core:

    quarry-meta bench --dir D --keys 200000 --workload overload --reads R --writes 0 --seconds 42 --threads 9 --timeline t.csv

A second generator wrote 2,000 a second. The machine had other work (load average 30 to 75 on 32 cores), on the listener's core too.

| Offered for 30 s | Served | Reads at voters | Write p99 | Last refusal after the surge |
|---|---|---|---|---|
| 450,000/s, three generator threads | 108,000/s | 216 | 25 ms | In the third second; the generator itself was behind |
| 360,000/s | 160,000/s | 962 | 37 ms | In the first second |
| 480,000/s | 226,000/s | 839 | 13 ms | In the first second |

The reads at voters include the generators' own set-up. Our run of the old client, at 500,000/s, did not reproduce the move to the voters:
its deep queue made the client patient. So that part rests on the tests in virtual time.

### At three times the peak

On `0192428`, with three voters, 2 million keys and 20,000 writes/s, the listener had a core to itself. The voters and the generator shared eleven with
other work, at a load of 40, so the writes' times say little. One run each.

| The listener's pool | Offered for 30 s | Served in a second | Reads' p99 in the second second after the surge |
|---|---|---|---|
| Holds every key | 300,000/s | 133,000 to 220,000 | 13 ms |
| Holds every key | 510,000/s | 135,000 to 216,000 in the seconds that we looked at | 13 ms |
| 25 MB, a fifth of the keys | 240,000/s | 13,000 to 81,000, on a disk that others kept busy | 125 ms, and 38 in the third |

No write failed, and no read was refused after the first second. Reads that were due in the surge's first two seconds waited up to 1.7 s, which is the price of
telling a burst from an overload.

## Calls that never ended

Four clients with 100 large `statMany` calls each, in a heap of 1 GiB, had not ended after 30 s, with every node alive. Reading the code gave
two causes. A call that a hedge had finished stayed reachable from its other attempt, with its 8 MB result. And only exceptions were caught
around decoding, so an `OutOfMemoryError` left the future unfinished, and out of every queue that a deadline searches. We took no heap dump.

Deadlines also ran on the I/O thread, so a blocked callback or name lookup stopped them all. Completing futures on a pool would cost every
read a hand-off, and a timer for each call a heap operation. Instead each loop links its unfinished calls in a list, which a
watchdog walks ten times a second. Calls wait for the loop in a queue that other threads can take from, so a write that is taken out
is known not to have happened.

## `up` did not stop

`Process.onExit()` watches a process id. `up` called it again at shutdown, for children that had been killed long before, and so waited
for whichever process or thread had that id by then. We reproduced it by killing a child and starting threads until one had its id.

## Details that the manual leaves out

These held for 0.6.0.

### The Java client: overload

When the listeners are overloaded, the client queues its reads, and spares the voters unless half of the listeners are down or have just returned. A burst just waits its turn. Calls fail with `UnavailableException` in these cases:

- The queue has kept growing for a second, and its oldest read has waited a second. Every read that then waits 100 ms fails, until the listeners have kept up for a second.
- `maxInFlight` reads are already unfinished, or that many writes. New calls of that kind fail at once.
- A call reaches its deadline while it is queued. It is then never sent. If an earlier attempt at the same write is in doubt, it throws `OutcomeUnknownException` instead.
