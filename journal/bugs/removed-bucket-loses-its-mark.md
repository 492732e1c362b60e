# A bucket that is made again loses its mark of shared blobs

- **Kind:** lost data
- **State:** narrowed
- **Found by:** independent model-run testing of known leads
- **Cases:** leads/bucket-made-again-lets-an-old-sweep-free-copies

## How it showed

An object was copied to another bucket and deleted, and its bucket was removed and made again. The collector of 0.3.0 then swept the new bucket, was not refused, and deleted the copy's blob.

## Cause

The mark was a row of the bucket, and went with it.

## Fix

The removal of a marked bucket adds its name to a Bloom filter in the settings, which backups and archives carry. A new bucket whose name is in the filter is marked at once.

The first plan was to leave the row in place. But by its code, a leader of 0.4.0 takes a bucket that it creates for unmarked, and would not write a mark that exists. It would then not count the holders of that bucket's parts. Such rows would also never go.

## Test

`SharedBlobsTest.aBucketThatIsMadeAgainKeepsItsMarkEvenAfterARestore`.

## Cost

The filter takes at most 64 KiB. A false match marks an unrelated bucket, so that programs which know nothing of shared blobs are refused there. By calculation, that is one new name in 160,000 after 10,000 marked names have been removed, and one in 130 after 50,000.

## What remains

A bucket is not marked if a leader of 0.4.0 removed the earlier one, or created the later one.

`OldReleaseBugsTest.aBucketThatAnOldLeaderRemovedKeepsItsMarkWhenItIsMadeAgain` is expected to fail.
