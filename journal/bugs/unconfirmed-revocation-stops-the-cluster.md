# `replace-authority` hands out a revocation that was never confirmed

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/unconfirmed-revocation-stops-the-cluster

## How it showed

A `revoke` of one of three voters failed, and the voter ran on. Later, with another voter down, the `trust` and `issue` steps both succeeded. Once their files were copied, the cluster had no leader, and `status` advised starting the revoked voter.

## Cause

`AuthorityChange.publish` copies the authority's own list into the nodes' folders, and running nodes act on that file. Only `Revoker` checks for a majority. By reading, `Authority.add` copies the same list.

## What remains

No fix has been tried. The authority could keep the last confirmed list, and refuse these commands until the failed `revoke` has been repeated. Handing out the confirmed list is not enough, since `issue` gives that voter no new certificate.
