# After a restore, the new authority adopts secrets that had leaked

- **Kind:** security
- **State:** narrowed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** none; it was found by reading

## How it showed

`adopt` refuses a secret that was in a leaked node's folder. After a restore it takes that secret, if the operator gives it a list in which the secret was never changed.

## Cause

The leaked secrets' hashes are in the authority's folder, and a restore begins with `init` into a new one.

## Fix

`revoke --rotate` now writes `leaked-secrets.sha256` at once, where the next `adopt` did, and the manual says to copy the old authority's `*.sha256` files before adopting.
Keeping the hashes in the log was rejected: a backup from before the leak would lack them, and `adopt` does not reach the cluster.

## Tests

`AdoptedKeysTest.aNewAuthorityRefusesTheLeakedSecretsOnceItHasTheOldOnesFile`. `aNewAuthorityRefusesTheLeakedSecretsByItself` is expected to fail.

## Cost

One more step in a restore.

## What remains

`init` cannot tell a restore from a first cluster, so nothing refuses if the step is left out or the old folder is lost.
