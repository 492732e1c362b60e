# A thousand listeners

## The questions

[The last large run](thousand-nodes.md) had 464 listeners, and the brief's test size is 1,000. One machine cannot answer these, since following 20,000 writes/s takes each listener over a tenth of a core, and its store takes 3 GB:

1. Do the leader's bytes, its CPU and the write p99 stay within 1.5 times those with about twenty listeners?
2. How long do nearly 1,000 empty listeners take to fill, all at once? The floor is 400 s.
3. With half a core each, do they answer 1,500,000 default reads/s within a p99 of 100 ms?
4. How slow is the slowest request when a tenth die, when another tenth pause, and when the leader dies? The floor for the first is 1.5 s.
5. Does a history that is recorded through those faults keep every promise, and does `ledgerview verify` pass?

The smallest cluster that answers them has 500 cores for listeners, 40 for voters and about 100 for generators. It starts with only the first twenty or so listeners, and grows once they have been measured.
