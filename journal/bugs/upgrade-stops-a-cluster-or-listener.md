# An upgrade can stop a cluster or a listener

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of upgrades and the operator's tools
- **Cases:** leads/create-in-a-rolling-upgrade-stops-the-cluster, operator/helm-upgrade-with-a-zone-down-stops-the-cluster, upgrade/conversion-needs-more-than-200-mib

## How it showed

- `--create` on one emptied voter, while another still ran 0.3.0, stopped the two sound voters from talking.
- With two of five voters down, `helm upgrade` replaced a third pod, which nobody could then verify.
- A listener with 220 MiB free could not finish its conversion. With room, that store grew from 856 to 1,180 MiB.

## Cause

- `PeerNetwork.received` stores the level that any voter announces, and a founder announces 3.
- The chart's rolling update is not held back by the disruption budget.
- `TextColumn.plan` packs hexadecimal text only at aligned positions, and `OldFormat.convert` asks for no room.
