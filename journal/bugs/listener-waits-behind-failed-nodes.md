# A sound listener waits behind hung or unreachable nodes

- **Kind:** crash or hang
- **State:** open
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
