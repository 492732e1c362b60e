# A migration ends in a cut-over

## The problem

A migration used to end with a comparison beside live writers, and a mark. The store then kept its own index, which drifted. Since [the record is now the commit](README.md), the records replace that index at one moment, and whatever they lack then is lost.
An inventory lacks headers, so listeners answered no HEAD of an imported object: 0.05% of a Polars scan's requests reached them. The cure was a file of the user's own HEADs, imported with `--reclassify`.

## Headers

| Choice | Passed over |
|---|---|
| A record says that it has its headers, so a stopped copy lists the bucket and skips those. | A saved position. It would miss records that a later import replaces behind it, and listing is far cheaper than a HEAD. |
| Batches of up to 500 records, halved on a conflict. | One write each. During a migration each write leaves a receipt on every node, so that would double the rows. |
| Clients' records go in a batch without a receipt. | One batch. A client's record would become the import's, and a later row could replace it. |
| A list of headers to keep. | Keeping all. A version id or a replication state describes the old index, and would be false afterwards. |
| A locked or tagged object keeps no headers, so the cut-over refuses it. | Copying the header. The record would claim a lock that nothing enforces. |

We first missed that an object can be written again with the same bytes and other headers. Its newer row kept the record's fields, so the old headers stayed, marked as whole. Such a row now removes the mark.

## The cut-over

`migration cutover` is `compare` with no allowance for later writes, plus the refusals. Nothing in the cluster shows whether the old store's writers are paused, and the inventory that was imported always equals the records.
So the operator states `--paused-at`, and the inventory must be later. Demanding an inventory after the last imported one was rejected: it would keep the writers paused for a second whole listing.

It finishes all the buckets of its files or none, since finishing one can free a blob that another's row has yet to name.

## Tests

`MigrationPageTest` runs the guide's commands with SeaweedFS as the old store and the example as the new one. All 154 objects then give their bytes and headers, and a listener answers each HEAD as it would for the proxy.
It has no HAProxy. `HeaderCopierTest` has the races and the resumption. The rate was not measured at scale.

## What a run of the guide found

These are model-labelled. With the shipped HAProxy files, all 617 objects gave their bytes and headers, and the listener answered all 617 HEADs.
On four crowded cores that also ran SeaweedFS, `migration headers` held `--rate 1000`, and was killed after 10,500 of 100,000 objects. With no limit it copied the rest in 33 s. A pass with nothing to copy took 5 s.

| Fault | Fix | Passed over |
|---|---|---|
| `inventory.py` named a blob by its object alone. After a trial migration was emptied and repeated, a collector that had been stopped freed every live blob. | The name includes the migration's start. | Random names, with which a killed pass would copy everything again. |
| A listed object that could not be copied got a delete marker or no row, so the cut-over passed without it. | Its row has no location, which a cut-over refuses. | An exit code, which pasted commands ignore. Trying again, which never ends if the data is lost. |
| A delete marker freed a counted blob with no flag, even if the file listed the renamed object without a location. | Beside such a row, the marker needs `--blobs-kept`. | Asking that of every marker, as 0.5.0 did. A live migration would need the flag. |

## Data, tags and empty buckets

The cut-over passed a bucket whose blob had been deleted or cut short, since a location is opaque. It also lost a tag that was added after the object's HEAD, since no inventory shows tags.
We first listed both as limits, because a request for each object makes the pause as long as the copy of the headers: 17 minutes for a million at the default rate. But the old store is then retired, so these are losses, and the pause now pays for the check. Its rate was not measured at scale.

| Choice | Passed over |
|---|---|
| The new store gives the last byte of each blob, and of each part. | A HEAD, which it answers from the record alone. The first byte, which a short blob still has. Whole objects, which would make the pause as long as the copy of the data. |
| The new store must first pass the proof of the mark, which leaves no object behind. | Trusting the address. The old store would give every byte, whatever the locations hold. |
| `GetObjectTagging` for each object. | A second HEAD. A store may leave out the count of tags, as S3 does for a caller who may not read them, while this call then fails. |
| Tags pass only if the last inventory has the record's attributes. | Any record with attributes. They are opaque, and may be older than the tags. |
| The checks run in the comparison's own walk, and not in a bucket that its settings already refuse. | Checking data before the pause and saving the result. A blob can go missing afterwards, and the saved state needs its own rules. |
| `inventory.py` ends with the bucket's own row, and the old store must list nothing if no key was compared. | Accepting an empty file, which is also what a failed script leaves. |

## Details that the manual leaves out

These held for 0.6.0.

### Migrating a bucket: 2. Copy while the old store serves

It changes a record only if its version and etag still match. It names each object that it leaves, and then exits with 4:

- The object has changed or gone since the inventory. The next pass mends that.
- The object is locked, has tags while its record has no `attributes`, or has over 2 KiB of headers. Change the object in the old store. Objects' own ACLs are neither read nor kept.

If you must begin the migration again, first empty the bucket with `rm -r`. The script then copies everything to new locations, since the earlier ones are being freed.

### Migrating a bucket: 3. Pause the writers, and cut over

- The bucket keeps versions, or has old ones. Their ids would change, and nothing compares them. Suspend versioning, and delete the old versions or copy them to keys of their own.

### Migrating a bucket: comparing

| Verdict | Meaning | Exit code |
|---|---|---|
| The same | The record agrees with the inventory. | 0 |
| Changed | The record agreed at some moment since the inventory began, or the key is not listed and was written since then. | 0 |
| Different | No later write explains the mismatch. The first 100 such keys of each bucket are printed, and a marked bucket loses its mark. | 4 |
| Undecided | A later write may explain the mismatch, but the log is too short, lacks the body, or has times that are in doubt. Or the key's row has no time, or several files list it. Compare a newer, whole inventory. | 4 |

A store can instead record each put and delete here as it happens, from before step 1. It must then give each record its location and [headers](../docs/operations/proxy.md#headers-of-objects), since no import changes such a record.
It must record a delete even if the key has no record yet, and a rename of such a key as a put and a delete.
