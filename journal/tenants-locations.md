# Locations that tenants name

## The problem

A tenant could [have another bucket's live location announced as free](bugs/tenant-announces-a-foreign-location.md), since locations are opaque and only buckets with `countBlobs` are indexed.
The manual of 0.4.0 lets a cluster mix both kinds of bucket, and promises that `frees` never names a blob that a record refers to. Its rules for locations bind only callers who choose to keep them.

## Options

Only the last was built, and none was measured.

| Option | |
|---|---|
| Count every bucket, at a new format level | Every put and delete with a location would take a second round of reads and another row, and nobody would be safe before raising the level |
| Refuse a tenant's location while any bucket does not count | It stops honest tenants in a mixed cluster, and one tenant could stop the others by making a plain bucket |
| Require a prefix in tenants' locations, or let only operators turn on `countBlobs` | The first refuses every existing data layer. The second does nothing where an operator made the bucket |
| Check at the put | The tenant can name a predictable location before its owner does |
| Search the uncounted buckets while the delete waits | Deletes would time out in any large cluster |
| Demand proof for every caller's blobs | It would also cover an operator who breaks the manual's rules. But clusters without tenants would pay for searches, and see late announcements after each election |
| **Announce a tenant's blob on proof, and withhold it until then** | Chosen. No write waits or is refused |

## How it works

Nodes send a tenant's patterns with each of its writes. The count of a location that a tenant brings gets one more byte, so it does not matter who deletes the last record.

The leader reads the uncounted records and parts once into a Bloom filter, and adds each later one as it is decided. A location that the filter lacks is announced by the delete itself.
Any other moves into a part that belongs to no object. Such rows already survive elections and restores, and the stream already announces them as `parts-freed`, here [under the last holder's key](bugs/prefix-collector-misses-withheld-blobs.md), so no format changes.
The next pass looks for up to 65,536 such locations. Those that it does not find are announced. Those that it finds lose their count silently, and are left to the other bucket's collector.

## Cost

A cluster in which no tenant writes counted blobs runs no pass. Otherwise each leader runs one, and another whenever blobs are withheld, in at most a quarter of one thread's time.
A filter takes 8 bytes for each object, up to 16 MiB or 1/128 of the heap, and there are two during a pass. By calculation it fails to clear 0.4% of blobs at 10 million uncounted locations, and 36% at 50 million.
Far beyond that, tenants can delete faster than passes announce, and the space is freed late. Counting blobs in the large buckets ends that.

## Limits

- A node of 0.4.0 does not say that a write is a tenant's, and a leader of 0.4.0 announces withheld blobs unchecked.
- A location that a tenant planted under 0.4.0, or that was exported and imported before 0.6.0, is checked only if a tenant's own write drops it.
- A collector that frees `before.location` in a bucket without counts trusts whoever writes there. The leader announces nothing for such a bucket.
