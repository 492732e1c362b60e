# A tenant can have another tenant's live location announced as free

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of security

## How it showed

One tenant has an object in a bucket without `countBlobs`. Another, with the `write` role, puts the same location into its own bucket with `countBlobs`, and deletes it. That change lists the location in `frees`.
This repeats on a real cluster with TLS. If the first bucket counts blobs too, nothing is announced.

## Cause

A location is opaque, and the leader indexes only those of buckets that count. So it cannot tell this put from a put of a new blob without reading every record of the cluster.

## Fixes that were considered

None was built.

| Option | Why not |
|---|---|
| Count the locations of every bucket | This would close it. It needs a new format level, since a leader of 0.4.0 would not keep the counts, and a survey of all records, during which no blob could be freed |
| Refuse a tenant's new location, or withhold its `frees`, while any bucket does not count | It stops or leaks every honest tenant's writes in such a cluster |
| Require a tenant's locations to begin with its bucket's name | It refuses the locations of every existing data layer |
| Let only an operator turn on `countBlobs` | It breaks programs, and changes nothing for a tenant that has such a bucket. A collector that frees `before.location` is misled in the same way without any count |

[The manual](../../docs/operations/credentials.md#tenants) now says how to be safe, which is no fix.

## Test

`SharedBlobsTest.aTenantCannotHaveTheLocationOfAnotherBucketAnnouncedAsFree` is expected to fail.
