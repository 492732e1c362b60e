# A revoked node's folder still made valid tokens

- **Kind:** security
- **State:** narrowed
- **Found by:** independent model-run testing of the known bugs
- **Cases:** known/revoked-listeners-folder-still-writes, keys/adopted-key-writes-after-revoke-rotate, keys/adopted-key-outlives-revoke-rotate-on-old-node

## How it showed

After a listener was revoked, a token derived from the secret in its folder deleted an object, under the name `admin`.

## Cause

Every node holds the root secret and the adopted keys. `revoke` ended only the certificate, and said nothing of the rest.

## Fix

`revoke` refuses a node's name unless it is given `--rotate` or `--not-leaked`. With `--rotate` it revokes first, so that the node's folder does not get the new secret,
and then rotates with no overlap. The same list revokes the id of the adopted keys' file, which ends those without waiting for a copy.

Rotating by default was rejected: it locks every caller out, and replacing a voter ends with a `revoke`.

The first fix checked that id only at a request's head. Independent model-run testing of it showed that a node that was behind still forwarded such keys' writes, that a put whose body came later was stored,
and that nodes of 0.2.0 took no notice. Now the id is the grant's secret, and is judged wherever a root secret is. A forwarded write with a key id and no secret is of the first set, since 0.2.0 neither sends that id nor accepts it.
`adopt` refuses a secret of any set that has ended. At first it knew only the last file, and a partial list in between made it forget.

## Tests

`TlsAccessTest.anAdoptedKeyIsJudgedAgainAfterItsRequestsHeadAndWhereItIsForwarded`, `SettingsTest.noWriteOfAnAdoptedKeyIsDecidedAfterItsSetHasEnded`, `AdoptedKeysTest.aSecretThatHasEndedIsNotAdoptedAgain`,
`RevokedNodeTest.aRotationNamesTheNodesOfTheSecondReleaseThatKeepTheAdoptedKeys`,
`RevokedNodeTest.revokingANodeNeedsARotationOrTheOperatorsWord` and `TlsAccessTest.adoptedKeysEndTogetherAndLaterOnesWork`.

## Cost

Scripts that revoke a node need one more option.

## What remained in 0.3.0

A node of release 0.2.0 cannot be told, and goes on answering reads for the adopted keys. The command fails and names each that it finds, but cannot find one that is down. The leader refuses their writes.
Revoking the tenants' credentials would reach such nodes, but would end their certificates too.

`RevokedNodeTest.aNodeOfTheSecondReleaseAnswersNoReadForAnAdoptedKeyThatHasEnded` is expected to fail.

## Fixed in 0.4.0

The sections above describe 0.3.0. The bug went with [the end of support for old programs](../old-releases.md). Voters refuse a node of 0.2.0, so it can confirm no read (`StoppedUpgradeTest`). The two tests that ran such a node beside this release are deleted.

## What remains

With `--not-leaked`, the node's certificate writes nothing (`RevokedNodeTest.aListenerThatIsRevokedWithoutARotationWritesNeitherForItselfNorForOthers`). But its folder can derive the very bytes of a valid client's token, so no rule can refuse one and keep the other.
`aTokenThatAListenerCouldDeriveEndsEvenIfItsFolderIsSaidNotToHaveLeaked` is expected to fail. Revoking again with `--rotate` ends them (`anUntrueNotLeakedIsMendedByRevokingAgainWithARotation`).

Deleting `--not-leaked` was considered for 0.6.0, on the condition that a retired node could be revoked with an overlap in which all callers' keys keep working. Root secrets can overlap, but adopted keys end with the list that revokes them.
An overlap for those would only postpone the cost: each routine replacement of a voter would end with Quarry issuing every tenant a new key. So the option stays.
