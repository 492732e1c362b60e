# Credential commands hit the wrong cluster, each other, or the quorum

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of credentials, and of earlier leads
- **Cases:** security/rotate-hits-another-cluster, security/parallel-revokes-forgotten-by-authority, leads/revoke-stops-cluster-after-name-is-added-again, leads/rotate-reuses-secret-of-refused-rotation

## How it showed

- `rotate` on one cluster's folder retired the secret of the cluster that the environment named.
- Revocations that ran at once overwrote each other in the authority's folder.
- Revoking a client carried an unconfirmed revocation of a voter past the check for a majority, once that voter's name had been added again.
- A rotation after a leak took the secret that a refused one had left in the folder, and that the leaked copy held.

## Cause

Each command relied on something that it had not checked: the credential's cluster, being alone in the folder, a name standing for one key, and a file being its own.

## Fix

Commands compare the credential's cluster with the folder's before they change anything, and hold a lock on the folder (`FolderLock`). `Revoker` goes by the key id in each running voter's status.

A rotation makes a new secret. Always doing so would be wrong in one case: if an interrupted rotation with an overlap was logged, another would end that overlap, and lock out every caller.
So that one is finished with its own secret, and the command says so.

## Tests

`RevokedNodeTest.commandsTouchOnlyTheirOwnClusterAndLoseNothingOfEachOther` and `aVoterThatStillRunsOnARevokedKeyIsNotCountedOn`. `CredentialsTest.aRotationTakesNoSecretThatAnEarlierTryLeft`.

## Cost

Commands on one folder run one at a time. The status gains two fields.

## What remains

Older releases report neither field. Under their leaders a rotation with an overlap reuses a leftover secret, and says so, and their voters are counted by name.
