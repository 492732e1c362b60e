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

`init` and each `adopt` now also copy the leaked hashes of every authority whose folder is beside their own, and has the same owner. That finds what earlier releases recorded, an old folder that was renamed, and a leak that is declared after the restore.
A record in the user's home was rejected. It would lack the leaks of earlier releases, and one rehearsal of `revoke --rotate` would bar its secrets from every later cluster, even after its folder was deleted.

## Tests

`AdoptedKeysTest.aNewAuthorityRefusesTheLeakedSecretsByItself`, `aLeakOutlastsEachFolderInARowOfRestores`, `aLeakThatIsFoundAfterTheRestoreCountsFromThen` and `aNewAuthorityRefusesTheLeakedSecretsOnceItHasTheOldOnesFile`.

## Cost

`init` and `adopt` list the parent folder.

## What remains

If the old folder is elsewhere or lost, and its files were not copied, nothing that `adopt` can see differs from a first cluster's. `aNewAuthorityFarFromTheOldOneRefusesTheLeakedSecrets` is expected to fail.
