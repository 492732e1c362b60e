# `revoke` succeeds without signing for a hand-made secret

- **Kind:** security
- **State:** fixed, before any release had it
- **Found by:** a model-run review of the credential commands
- **Cases:** none

## How it showed

The root secret was replaced by hand in every folder, as the manual of 0.1.0 describes. The authority's copy was in lower case, or could be read by every user.
`credentials revoke` exited with 0, but tokens of the old secret still worked. So whoever had a leaked secret could go on making keys.

## Cause

Nodes take such a secret only once [`revoke` has signed for it](secret-names-no-cluster.md). `Authority.unmarkedSecret` passed over a file that it could not use, so as not to hold up a revocation, and the command did not say so.

## Fix

The revocation still goes through. The command then exits with 8, names the file's fault, and says that the old keys may still work. Once the file is corrected, the same command signs for the secret.

Refusing before the revocation was rejected, since an urgent one must not wait for another file. Accepting lower case was rejected, since earlier releases call such a file damaged.

## Tests

`RevocationTest.aRevocationSaysIfItCouldNotSignForASecretThatWasMadeByHand`, with real processes.

## Cost

`revoke` exits with 8 whenever the authority's secret is missing or unusable, even if nobody replaced it.
