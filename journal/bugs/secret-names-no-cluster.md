# A node took another cluster's root secret

- **Kind:** security
- **State:** narrowed
- **Found by:** a model-run reading of the credential files
- **Cases:** none

## How it showed

A node that was given another cluster's `access-keys.secret` took it up, and derived that cluster's tokens in place of its own. By the code, the leader then logs it and retires the right one, once most voters hold it.

## Cause

The file named no cluster.

## Fix

A new secret begins with a mark and a hash of the cluster's id (`RootSecret`). A running node keeps its own secret in place of another cluster's and logs why, and a starting one refuses.

A line with the id would have been plainer, but releases up to 0.2.0 would call the file damaged.

## Tests

`CredentialsTest.aNodeDoesNotTakeAnotherClustersSecret`.

## Cost

A new secret has 192 random bits in place of 256.

## What remains

A secret that was made by hand or by an earlier release names no cluster until `credentials rotate` replaces it. `CredentialsTest.aNodeDoesNotTakeAnotherClustersSecretFromAnEarlierRelease` is expected to fail.
