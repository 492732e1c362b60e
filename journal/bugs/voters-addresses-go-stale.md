# Moved and removed voters leave stale state

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/retired-machine-takes-a-moved-voters-place, operator/changed-dns-record-strands-the-voter, operator/up-never-starts-after-a-voter-is-removed

## How it showed

- A retired machine rebooted on an empty folder, and took the moved voter's place at that voter's next restart.
- A running voter whose DNS record changed kept listening on its old address.
- After `voter remove`, `up` never became ready.

## Cause

- By reading, `MembershipRules.move` records any address, and an empty folder needs no `--moved`.
- `Ports` resolves the name once.
- `LocalCluster.awaitReady` waits for every node of `shape.json`.
