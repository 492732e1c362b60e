# Where the main job's time goes

## The question

One machine has no room for five voters, twenty two-core listeners and generators for 400,000 reads/s, and its packets are far cheaper than a network's.
So only separate machines can say where the time goes in each phase of the main job, when the store is larger than the listeners' memory: the fill, the first minute, steady traffic, doubled writes, a restart of all listeners, and a failover.
The smallest cluster that answers it is Tessellate's own, with six generators: 128 cores.
