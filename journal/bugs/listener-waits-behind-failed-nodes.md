# A sound listener waits behind hung or unreachable nodes

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of fleets of listeners and seeds
- **Cases:** consensus/hung-listeners-keep-a-sound-one-from-filling, fleet/hung-listeners-keep-every-place-at-the-voter, fleet/listener-never-asks-a-voter-for-its-copy, fleet/new-listener-waits-ever-longer-for-each-hung-source, dead-addresses-of-a-seed-delay-a-listener

## How it showed

- Listeners with hung disks kept every place at a voter, so a sound one got no copy or no log.
- With the serving listeners hung or unreachable, a new one began no copy in 60 to 100 s, though the voters were ready.
- A seed's name with 60 dead addresses delayed a listener by up to 25 s, where 0.4.0 had no delay. By reading, such a sweep can also outlast a new client's first call.

## Cause

- A hung receiver goes on asking and pinging, and neither `CheckpointSource.admit` nor `Children` gives its place away.
- `SourcePicker` tries every serving listener before a follower, and forgets a failure after 2 s. `SourceTimeouts` doubles the wait for each hung one.
- Since [each address is a seed](one-address-of-a-seed-name.md), `SeedAddresses` gives one at a time, and each dead one costs about 0.4 s.

## Fix

- **A receiver that is owed nothing, and asks for nothing for 5 s, takes no room at its source.** It keeps its checkpoint. Sending it away was rejected: hung receivers go on asking, and would win most places that came free. The wait for a busy source still has no limit, or a crowd behind healthy copies would turn to the leader.
- **A source that has not answered ranks behind the others until it does.** After three silent listeners, or one that has hung, followers come before listeners. Silence is no lasting fault, since greetings are slow in a starting crowd, and a fault takes a node out of its chain.
- **A voter takes an extra child if every free place below it is at a listener that has fallen behind,** as it did for listeners that need a checkpoint.
- **A source that shows no progress towards a checkpoint for 10 s is passed over if another offers,** up to three times. It still ranks before the leader.
- **A client's sweep of a name's addresses widens fourfold after a step that reaches no machine,** up to 128. Among live nodes it still dials one at a time.

## Cost

If every source is slow to begin, up to three more nodes make checkpoints, followers among them. [The first to be ready is used](copy-begins-late-when-every-source-is-slow.md).

Receivers that recover together share their source's rate with those that came meanwhile. While all its listeners lag, a voter may feed up to twice its usual number.

## Test

`FailedListenersTest` requires a sound listener to serve while the faults last. `SlowSourcesTest` covers hung sources, and `SeedNameTest` 500 dead addresses.

## What remains

A fourth hung source in a row, or one with only the leader beside it, still gets 60 s, since it may only be slow. By reading, each address that drops packets costs a listener's dial of the name a second, as in 0.4.0.
