# A collector that followed a prefix missed a tenant's withheld blobs

- **Kind:** other
- **State:** fixed, before any release had it
- **Found by:** independent model-run testing of [the fix for tenants' locations](../tenants-locations.md)

## How it showed

A tenant replaced objects under `a/` and `b/` while the leader changed. The bucket's stream announced 29 locations as free that the streams of both prefixes never named, so their collectors would have kept the blobs for ever.

## Cause

The removal of withheld blobs was marked by an empty key, and a change with an empty key comes under no prefix.

## Fix

Each removal now has the key of the blob's last holder, as those of a deleted object's parts do. It is marked by sparing part 0, which never exists, so nodes of 0.4.0 filter and finish it as any other.
Showing the empty key under every prefix was rejected: each collector would be told of the same blob, and listeners of 0.4.0 would still hide it.

## Cost

A batch logs one removal for each withheld object, where it logged one for each bucket. The leader finishes four at a time, so a large batch's withheld blobs are announced later.

## Test

`TenantsBlobsTest.aWithheldBlobIsAnnouncedUnderTheKeyOfItsLastHolder`.
