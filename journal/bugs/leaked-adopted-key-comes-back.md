# A leaked secret could be adopted again, if it was dropped before the revocation

- **Kind:** security
- **State:** narrowed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** operator7/leaked-adopted-key-comes-back

## How it showed

The operator dropped every adopted key, and then ran `revoke listener --rotate`. It did not say to change the keys in Quarry, `adopt` took the old list, and the leaked key was served.

## Cause

The authority looked only at the last list. A node's folder may have leaked with any earlier one.

## Fix

`adopt` keeps the hashes of the secrets that it replaces, and `revoke --rotate` records all of them as leaked. Its advice, and its search for nodes of 0.2.0 that
still serve adopted keys, go by the same record.

## Tests

`AdoptedKeysTest.aSecretThatWasDroppedBeforeTheLeakWasKnownIsNotAdoptedAgain` and `aDroppedSecretComesBackIfNothingHasLeakedSinceItWasAdopted`.

## Cost

One more file in the authority's folder, with 65 bytes for each secret ever adopted. A secret that was dropped long before a leak is refused too.

## What remains

Release 0.2.0 kept no record of what its `adopt` dropped. It left the folders of revoked nodes as they were, so `revoke --rotate` now reads those, and so does an `add` that reuses one (`anUnrecordedSecretInARevokedNodesFolderHasLeaked`).

A secret that 0.2.0 dropped while every node was valid was overwritten everywhere, and cannot be told from a new one. `aSecretThatTheSecondReleaseDroppedFromEveryFolderIsRefused` is expected to fail.
