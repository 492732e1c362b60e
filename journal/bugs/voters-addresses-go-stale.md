# Moved and removed voters leave stale state

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/retired-machine-takes-a-moved-voters-place, operator/changed-dns-record-strands-the-voter, operator/up-never-starts-after-a-voter-is-removed

## How it showed

- A retired machine rebooted on an empty folder, and took the moved voter's place at that voter's next restart.
- A running voter whose DNS record changed kept listening on its old address.
- After `voter remove`, `up` never became ready.

## Cause

- `MembershipRules.move` records any address, and an empty folder needs no `--moved`.
- `Ports` resolves the name once.
- `LocalCluster.awaitReady` waits for every node of `shape.json`.

## Fix

- A member keeps its last four addresses. `RetiredMachines` refuses a voter that has lost its data at one of them, unless it has `--moved`. A first try refused whole folders too, which kept an original from returning once its copy had gone. Asking every empty voter at a new address for the flag would have burdened an ordinary replacement.
- `AddressWatch` looks the name up every 2 s. Once it means another address of the machine, the node reopens.
- `up` does not wait for a voter that a serving leader does not list.

## Tests

`AddressesTest` has one for each.

## Cost

Optional fields in `Member` and the greetings. Voters of 0.4.0 neither record nor refuse a former address. An empty voter needs `--moved` to return to one.
