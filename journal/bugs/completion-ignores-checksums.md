# The example store ignored the checksums in a completion

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the example store and versions
- **Cases:** objects/completion-ignores-its-parts-checksums

## How it showed

CompleteMultipartUpload named a SHA-256 that its part did not have, and the damaged bytes became the object.

## Cause

`StoreUploads.readParts` used only a part's number and etag.

## Fix

Each named checksum is compared, and a wrong one gets 400 `InvalidPart`. No record has room for a checksum, and a file beside each blob would need its own freeing. So `PartChecksums` keeps those of the newest 50,000 parts in memory, and computes any other from the blob.

A completion therefore reads the parts again that came before a restart, or through another store. It keeps what it computes, so a retry after a timeout goes on from there.

## Test

`ObjectStoreS3Test.aCompletionChecksItsPartsChecksums`, with and without a restart.
