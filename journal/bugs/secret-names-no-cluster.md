# A node took another cluster's root secret

- **Kind:** security
- **State:** fixed
- **Found by:** a model-run reading of the credential files
- **Cases:** none

## How it showed

A node that was given another cluster's `access-keys.secret` took it up, and derived that cluster's tokens in place of its own. By the code, the leader then logs it and retires the right one, once most voters hold it.

## Cause

The file named no cluster.

## Fix

A new secret begins with a mark and a hash of the cluster's id (`RootSecret`). A running node keeps its own secret in place of another cluster's and logs why, and a starting one refuses.

A line with the id would have been plainer, but releases up to 0.2.0 would call the file damaged.

A secret that was made by hand, or before 0.3.0, has no mark. On 0.4.0, a sole voter that was given one retired its own, and refused the cluster's tokens even after the right file was back.
Now a running node takes such a secret only if the log names it, or the authority has signed for it, and only the latter lets it retire another. The manual's steps for a hand-made secret end with revoking the clients, so `revoke` signs `secret:FINGERPRINT` into the list. Earlier releases take that line for a key id.

Refusing every unmarked secret was rejected, since it would stop old clusters and break those steps.

## Tests

`CredentialsTest.aNodeDoesNotTakeAnotherClustersSecret`, `aNodeDoesNotTakeAnotherClustersSecretFromAnEarlierRelease` and `aSecretThatNamesNoClusterNeedsTheLogOrTheAuthorityToNameIt`. `TlsAccessTest.votersThatAllStartOnAStraySecretDoNotRetireTheRightOne`.
The first of these and `RevocationTest.aReplacedSecretIsRefusedByAListenerThatStillHoldsIt` replaced a secret by hand without the manual's `revoke`, and now take that step.

## Cost

A new secret has 192 random bits in place of 256. After a replacement by hand, the old tokens work until the first `revoke`.

## A new cluster

A new or restored cluster's log names no secret, so in 0.5.0 its voters took an unmarked one that they started on. Their folders could not show that the authority's own has a mark.
Now `init` makes the cluster's id a UUID of version 8 (`ClusterIds`), and a node of such a cluster does not start on a secret that is neither marked nor signed for.
`CredentialsTest.aNewClusterDoesNotStartOnAnotherClustersSecretFromAnEarlierRelease` was expected to fail, and now passes with such an id. It holds only for a folder that this release's `init` made.

| Rejected | Why |
|---|---|
| Sign for the secret at `init` | A first list that is not empty makes every new reader shake hands with every seed |
| A mark in the authority's certificate | A company's authority replaces it |
| Refuse unmarked secrets from format level 4 | A cluster that comes from level 1 reaches it with no secret in its log, and would lose its tokens |
