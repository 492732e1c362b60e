# A revoked node's folder still made valid tokens

- **Kind:** security
- **State:** narrowed
- **Found by:** independent model-run testing of the known bugs
- **Cases:** known/revoked-listeners-folder-still-writes

## How it showed

After a listener was revoked, a token derived from the secret in its folder deleted an object, under the name `admin`.

## Cause

Every node holds the root secret and the adopted keys. `revoke` ended only the certificate, and said nothing of the rest.

## Fix

`revoke` refuses a node's name unless it is given `--rotate` or `--not-leaked`. With `--rotate` it revokes first, so that the node's folder does not get the new secret,
and then rotates with no overlap. The same list revokes the id of the adopted keys' file, which ends those without waiting for a copy.

Rotating by default was rejected: it locks every caller out, and replacing a voter ends with a `revoke`.

## Tests

`RevokedNodeTest.revokingANodeNeedsARotationOrTheOperatorsWord` and `TlsAccessTest.adoptedKeysEndTogetherAndLaterOnesWork`.

## Cost

Scripts that revoke a node need one more option.

## What remains

Nodes of release 0.2.0 do not end adopted keys this way. The leader cannot tell that a forwarded write came with an adopted key, so a node that has not had the list yet still forwards it.

Independent model-run testing of the fix showed both (`keys/adopted-key-outlives-revoke-rotate-on-old-node` and `keys/adopted-key-writes-after-revoke-rotate` in `testing/cases`), and also
that a put whose body arrives after the command is stored. The set's id is checked only at a request's head. It must travel with the grant and the forwarded write. That has not been tried.
