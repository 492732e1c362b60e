# One mistaken `--create` stopped a cluster in mid-upgrade

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of upgrades
- **Cases:** leads/create-in-a-rolling-upgrade-stops-the-cluster

## How it showed

One emptied voter was given `--create` while another still ran 0.3.0. The two sound voters stopped talking, also after the third had been stopped.

## Cause

`PeerNetwork.received` stored the level that any voter announced, and a founder announces the newest. The upgraded voter then refused the older one for good.

## Fix

A node stores a peer's level only just before it takes that peer's data: a leader's entries or heartbeat, a feed, a checkpoint, or a point at which to restart its log. A message of another history raises nothing.

Taking levels only from the node's own history was not enough. The notice names no history, and an emptied voter has none, so it would have stored new data in a folder that 0.3.0 opens.

## Tests

`PeerNetworkTest.onlyAVotersWordRaisesTheLevelAndOnlyOnceItLeads`.

## Cost

A follower stores a raised level with the next heartbeat, and not at once.
