# Twenty listeners again, at the release of 0.4.0

## The questions

[The last run](twenty-listeners.md) left six things to fix, and the client, the failover and the write path have changed since. One machine cannot answer these,
because its nodes and generators starve each other, and its packets are too cheap:

1. Does the released build meet the floors at 400,000 reads/s, in three runs, and for a lone caller?
2. Do reads still fail when every listener is killed and restarted? Last time 5.3 million did.
3. How slow is the slowest request when the leader is killed, paused or cut off? What does a rolling restart of all 25 nodes cost?
4. Do twenty listeners hold 50,000 clients? Do first stats fail when 8,000 really start within a second, just after the voters restarted?
5. How does `engines` run on separate machines? Does the loss of a zone fail a read? That has run only in the simulator.
6. Are 1,500,000 reads/s for ten minutes within three times the bare p99? Last time the ratio was 3.4.

The smallest cluster that answers them is the last run's, with 130 cores. The fourth question needs more generators, which are added for that step alone.
