# A watch's cursor means another place under another credential

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** [a model-written review](../review-of-the-last-changes-of-0.4.0.md)

## How it showed

One batch wrote three keys to a bucket that a tenant cannot see, and the next wrote three to the tenant's bucket.
The tenant resumed after an admin's first line, and missed its own first change. The admin resumed after the tenant's second line, and got three earlier changes again.

## Cause

A cursor that ends in `+N` counts the changes that its credential sees, in the next entry that its credential sees. Cursors without a count are not affected, nor are credentials for the same buckets.

## Fix

From format level 3, `watch` puts a fingerprint of its credential's bucket patterns before the count, as in `~SCOPE+N`. It refuses a cursor with another fingerprint, and prints a cursor that repeats the whole entry.
Java and JSON readers ignore both parts.

Below level 3, `watch` prints no fingerprint, because nodes and clients of 0.3.0 could not parse it. With a credential, `watch` refuses a count that has none, and names two ways on: `--same-buckets`, or the cursor without its count.
In a cluster without credentials everybody counts alike, so the count is taken.

Repeating the entry by default would have kept every script running. But 0.3.0's manual promises "exactly the lines that followed", and a stream with no gaps and no repeats that says so where it cannot go on.
A consumer that adds up sizes would be silently wrong after a repeat, even with an unchanged credential. Exempting credentials for all buckets fails likewise: they cannot skip, but they repeat after a tenant's cursor.

A count of all changes would mean the same to everyone, but nodes would have to send each tenant that count, and the cursor would have to name its entry.

## Tests

`SecureClusterTest.aCursorInsideAnEntryIsRefusedWithACredentialForOtherBuckets`.
