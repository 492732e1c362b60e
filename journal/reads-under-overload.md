# Reads under overload

## The problem

When [twenty listeners restarted](where-the-time-goes.md#the-restart) under 400,000 reads a second, 8.9 million reads failed. The run's counters showed four causes besides the full heaps.

1. **A read whose owner was slow went to the next listener,** which needed its disk for it. That made the next one slow too. Half of all reads missed the pools for as long as the load lasted, against a tenth before.
2. **Quick stats hid slow lists.** A client's window grew by one for each quick answer, and shrank by a half for each slow one. One read in ten is a list, so windows stayed at 4,096 while a follower's reads took 2 to 8 s on average.
3. **Followers helped for only 30 s** after half of the listeners were back, whatever happened then.
4. **Nodes refused 1% of their reads while these took 0.3 to 2.3 s.** Only the wait for the loop's turn was timed, and these reads waited for the disk, for a worker, or for their connection's share.

## The client

- `ReadWindow` measures a node's rate: the answers that came while a read was owed, over the time that it took. A node may owe 50 ms of that if another can take the rest, and otherwise 500 ms.
- A node that is new, or was late in the last 2 s, is held to the first limit. A new one starts with 8 reads while other nodes answer.
- `Balancer.relieve` gives the excess to prompt followers and listeners. Followers come first for a read that has an owner.
- While several owners are late, each keeps its ranges. Its own misses then warm its pool.
- A client sheds its queue only if reads would spend three quarters of their time in it, one timeout from now. An excess of 15% is borne for most of a minute, and one of 200% for a second, as before.
- After a refusal for load, a client leaves that node alone for the usual time between its reads, up to 250 ms.

`ListenerShortage` is gone. An overload no longer stays with the listeners, so the voters' own limit must protect the writes.

## What failed

| Tried, in the models | What happened |
|---|---|
| Every new connection starts with 8 reads | A new client's first burst took a second round trip |
| The larger limit always follows the measured rate | A cluster that answers every 400 ms was throttled, though it had no load. That limit now shrinks only above 500 ms |
| A node is held to the smaller limit only while its latest answers are late | It became prompt, got a whole burst, and made that wait 400 ms |
| A follower relieves only within its prompt limit | Clients that knew of no listener yet allowed it 128 reads each. They crowded the others out, and 37,000 to 67,000 of 800,000 reads failed |
| Late listeners relieve each other | Reads crowded onto whichever had just answered, which doubled the pings there |
