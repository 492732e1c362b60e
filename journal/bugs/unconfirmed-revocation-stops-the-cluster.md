# `replace-authority` hands out a revocation that was never confirmed

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/unconfirmed-revocation-stops-the-cluster

## How it showed

A `revoke` of one of three voters failed, and the voter ran on. Later, with another voter down, the `trust` and `issue` steps both succeeded. Once their files were copied, the cluster had no leader, and `status` advised starting the revoked voter.

## Cause

`AuthorityChange.publish` copies the authority's own list into the nodes' folders, and running nodes act on that file. Only `Revoker` checks for a majority. By reading, `Authority.add` copies the same list.

## Fix

Only `revoke`, which checks for a majority, may shut out a voter. The authority marks a voter's record before it signs the revocation, and removes the mark once the cluster confirms a list that has it.
Until then every step of `replace-authority` is refused, and a new node's folder gets the list without that voter.

`add` is not refused, since a cluster with no leader may need it. Nor does a voter whose certificate has ended block a replacement, since a cluster whose authority has ended can confirm nothing.
A `revoke` that failed under 0.4.0 left no mark, so it must be repeated by hand.

## Cost

After a failed `revoke` of a voter, replacing the authority needs a leader first.

## Tests

`AuthorityChangeTest.everyStepWaitsUntilAVotersRevocationIsConfirmed` and `aNewNodeLearnsOfAVotersRevocationOnlyOnceItIsConfirmed`.
