# Twenty listeners in three zones, on the way to 0.6.0

## The questions

The client's budget, a listener's restart and a new leader's start have changed since [the last run](twenty-listeners-at-the-release.md), and only models and one machine have timed them.
One machine's packets are too cheap, and it has no room for 25 nodes and their generators at 400,000 reads/s:

1. How slow is the slowest read when the leader's zone is cut off? It was 3.8 s, and the floor is 0.6.
2. How slow are reads and writes when the leader is killed, paused or cut off?
3. With every listener killed, do any of 250,000 reads/s fail? How soon do half serve again, and how far does Ledgerview lag?
4. Does a rolling restart fail a call?
5. Do the listeners hold 35,000 clients that each read once a second? They collapsed at 21,000.
6. What happens with a store that is larger than the listeners' memory?

The smallest cluster that answers them is Tessellate's own, with 130 cores. The fifth question needs more generators, which are added for that step alone.
