# The 404 of a hidden key did not name its delete marker

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of recorded histories, and ceph/s3-tests
- **Cases:** history/get-of-a-hidden-key-names-no-marker

## How it showed

Beside a writer, about 15% of a GET's 404s had no `x-amz-delete-marker`, which says that the key has no versions. A HEAD's never had it.

## Cause

A GET joined the miss of one read to the marker of a second. If that found an object, the miss went out bare. A HEAD made no second read, which [every miss in every bucket would have paid for](../versions-in-the-tools.md#a-heads-miss-does-not-name-its-marker).

## Fix

Each node keeps a filter of the names of versioned buckets, `VersionedNames`, of 64 KiB. A stat's miss says whether its bucket is in it. If not, no marker can hide the key, and the miss is the whole answer.
If so, the S3 port drops the miss, and answers from one read of the key's latest version: with the marker, with the object that has come since, or with a bare 404. Either answer is true at one index.

Finding the marker within the stat was passed over. It takes a cursor, which the event loops' lookups lack, and native stats would pay for it too.

## Tests

`S3ReadTest.anObjectThatIsPutWhileAMissLooksForItsMarkerIsServed` and `aMissInAPlainBucketIsOneRead`, `VersionsTest.onlyAVersionedBucketsMissSaysThatAMarkerMayHideTheKey`, and the model in `S3VersionsTest`.

## Cost

A miss tests one flag, and hashes its bucket's name if any bucket is versioned. A GET's miss in a plain bucket saves a read. A HEAD's miss in a versioned bucket takes a second read, on a worker. Nothing was timed.
A store of this release names markers only in the answers of nodes of this release.
