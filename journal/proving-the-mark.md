# A complete mark is proved through the store

## The problem

Up to 0.5.0, the mark was an operator's word that the store records every write. The manual let the store keep an index of its own.
Tried that way, a gateway that died between its index and the record hid a Delta commit for good, and a bucket's policy was not applied.
The contract is now that the record is the commit, and nothing checked that a store keeps it.

## Options

| Option | Result |
|---|---|
| Compare an inventory, as before | It shows that two indexes are equal now, and not that there is only one. Every failing store passed it. |
| Add a record, see it in the store, remove it, and see it gone | Needs only a key that reads. Of five wrong stores in `StoreProofTest` it passes two: one that falls back on the records for what its own index lacks, and one that keeps its own writes to itself. |
| **The same, and then a put through the store, whose record is removed** | Fails all five. It needs a key that writes. Chosen. |
| Have the leader call the store | The check could not be skipped, but nodes would need the store's keys and a way to it. |

The probe is empty, so it has no blob, adds no byte to a bill, and fits a quota of bytes. Exempting it from the quota of objects would put a special key in the write path, so a full bucket gets a message instead.

A node's own S3 port passes every step, and so does the proxy for the HEADs of a marked bucket. The command refuses any reply with a node's `x-quarry-index`.

## What the cluster knows

The mark's row had one byte that meant nothing. It now says whether the mark was proved. Release 0.5.0 tests only that the row exists, so `upgrade` can record proofs before it raises the level.

The cluster cannot check a proof, so in 0.6.0 `complete: true` in Java and JSON still set a mark, which counted as unproved. [That was wrong](bugs/programs-mark-buckets-without-a-proof.md).

`upgrade` records a proof with an update that sets no mark. An update with `complete: true` would bring back a mark that an operator had cleared meanwhile.

## Rights

Listeners know only roles and buckets. The leader clears the mark in the entry that stores the setting `policy` or `acl`, so no read falls between the two.
Interpreting the policy was not considered for long: a listener would have to agree with the store on every condition key.

## Details that the manual leaves out

These held for 0.6.0.

### One endpoint for jobs: switching a bucket to listeners

The proof adds a record, and then removes it. Quarry's HEAD, GET and listing must follow at once. An object that Quarry itself stores must also get a record, and go when that is removed.
The proof writes only empty objects, under the reserved key `.quarry-meta-proof`, so it needs room for one object in the quota. The next run removes what a killed one left.

Trino's listings ask for `RestoreStatus`. Listeners answer those that fit one page, if its `GLACIER`, `DEEP_ARCHIVE` and `INTELLIGENT_TIERING` objects have whole headers.
They answer all of them if the bucket's setting `s3-restores` is `recorded`. That says that Quarry restores nothing, or that every restore is in its object's record as `:x-amz-restore`.
