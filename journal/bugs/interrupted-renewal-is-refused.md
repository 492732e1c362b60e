# An interrupted `credentials renew` is refused when repeated

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to credentials
- **Cases:** none beyond its test

## How it showed

Under an authority with 100 days left, `credentials renew cluster admin` could not write the credential's folder, and reported that it was partly done.
With the folder back, the same command said that no certificate can outlast the authority. The folder's certificate still ended 80 days before the authority did.

## Cause

The refusal of a renewal that gains nothing came with [an earlier fix](tools-hide-lasting-failures.md). It looked only at the authority's own copy of the certificate, which is written first.

## Fix

A renewal also counts as a gain if the credential's folder does not hold the recorded certificate. That covers a folder that was deleted after it was handed over.

## Test

`CompanyAuthorityTest.aRenewalThatNeverReachedItsFolderCanBeRunAgain`.
