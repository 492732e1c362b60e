# The archiver and `renew` hide lasting failures

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/archiver-runs-on-when-its-bases-are-refused, testing/cases/operator/renew-succeeds-under-an-ending-authority

## How it showed

- The archiver only warned of each 403 for a base, and nothing could be restored.
- `credentials renew` exited with 0 when it gained no time, and even when the new certificate had expired.

## Cause

- `Archiver` retries every failure of a base.
- `Signer` silently caps a certificate at its authority's end.

## Fix

- A refusal by the bucket ends the archiver, as it does for any other file. An upload that has vanished is still begun again.
- `renew` fails if the authority's end leaves it nothing to gain, and otherwise names that end when it applies. Nothing is signed under an authority that has ended.

The cost is that an archiver whose bases are refused no longer follows the changes either, until it is restarted.

## Tests

`BucketArchiveTest.aRefusedBaseEndsTheArchiver` and `CompanyAuthorityTest.aRenewalThatItsEndLeavesNoGainIsRefused`.
