# A tenant can have another tenant's live location announced as free

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of security

## How it showed

One tenant has an object in a bucket without `countBlobs`. Another, with the `write` role, puts the same location into its own bucket with `countBlobs`, and deletes it. That change lists the location in `frees`.
This repeats on a real cluster with TLS. If the first bucket counts blobs too, nothing is announced.

## Cause

A location is opaque, and the leader indexes only those of buckets that count. So it cannot tell this put from a put of a new blob without reading every record of the cluster.

## Fix

A blob that a tenant brought or dropped is announced only once the leader has proof that no uncounted record or part holds it. [The decision](../tenants-locations.md) has the options, the cost and the limits.

## What 0.4.0 left

A leader of 0.4.0 checked nothing: one that led for ten seconds announced 34 locations that another bucket held. Such nodes are now refused.
A node of 0.4.0 did not say that a put was a tenant's. That location stays unmarked, so an operator's delete would announce it. `quarry-meta check-blobs` finds the records that would lose their data.

## Tests

`TenantsBlobsTest`, `SharedBlobsTest.aTenantCannotHaveTheLocationOfAnotherBucketAnnouncedAsFree`, over TLS `TenantsLocationsTest`, and `CopyInterfacesTest.checkBlobsFindsEachUncountedHolderOfACountedBlob`.
