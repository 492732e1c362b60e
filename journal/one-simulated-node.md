# What the simulator shares with a node, and with the scale study

## The budget

The budget's classes had no threads or clocks, but what used them did: `ClientConnection` was a Netty handler. So the simulator handed requests straight
to a node, and no seed ever paid for one. Unit tests covered the pools well and their users badly; see [guards](guards.md#the-budget-for-callers).

| Option | Outcome |
|---|---|
| Call the budget from the simulator's own code | Not built. It would test a copy, as the old [read path](one-read-path.md) did |
| Run Netty's embedded channel in the simulator | Not built. The simulator would depend on the whole server, and an embedded channel has no slow reader |
| Put the socket behind an interface | Chosen. `ClientChannel` implements it in a node, and `SimSocket` in the simulator |

The state machine still uses Netty's buffers, since copying each frame would cost every read. `ArchitectureTest` allows that one package.

One thread drove a connection on an embedded channel, with 100-byte keys and no store. Each figure is its CPU time for a stat, the best of 30 rounds, in
three runs on a busy machine. A stat allocates the same 762 bytes in a full packet.

| Stats in a packet | Before, a345018 | After, 96cee808 |
|---|---|---|
| 64 | 183, 181, 187 ns | 177, 169, 166 ns |
| 1 | 382, 391, 395 ns | 379, 403, 549 ns |

The simulated client used to deliver a held write even after it had closed its connection. A closed socket would have dropped it, and made the seeds
gentler, so a late frame gets a socket of its own.

The first 1,000 seeds found no fault. Working out the limits' relations found a wrong claim: a connection's 16 KiB were said to hold any put, but a
request is charged twice its length, and the largest put has nearly 9 KB.

## The scale study

The study had its own network and its own parking of reads. It now uses the simulator's `Network`, which learned of late departures and of traffic that
yields, and the product's `ReadPath`. Time, processes, disks and logs were shared already.

Neither became gentler: these printed the same figures before and after, and seeds 0 to 99 ran the same 2,216,426 events on the changed network.

    ScaleStudy steady 20 8 4 1000 150 100000 1
    ScaleStudy failures 20 6 4 1000 120 40000 1 10
    ScaleStudy crowd 20 2 4 1000 150 1 1 10 1500

Two node classes remain, and merging them was not tried. The simulator's holds real rows, so that every answer can be checked. The study's holds only a
position and charges for its work, because a thousand real stores at 20,000 writes/s would not fit in one process.
