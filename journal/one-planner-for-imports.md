# One planner for plain and versioned buckets

## The problem

In 0.6.0 an import had two planners. The one for plain buckets allowed for two clocks, heeded the time of earlier listings, and compared every field. The one for versions had none of that.
It matched rows by exact milliseconds, so it doubled what clients had written, and it never checked that a file's latest row ended up on top. Independent model-run testing found seven wrong answers in it, each with exit code 0.

## The design

`Plan` now plans every bucket. `SameObject` alone says whether a row is of something stored, and `Veto` alone knows of clients' writes, unseen deletes and later listings.
What differs is the arrangement: `Settlement` reduces a plain key's rows to one record, and `KeyHistory` finds each row of a versioned key a place.

- A row that may be a stored version is matched or unsettled, and never added.
- A key passes only if its latest row is on top, or beneath something that is provably later than the file.
- No new id is one that a removed version of the key may have had.

Running `Settlement` on the latest row and the latest version was the first idea, and was not built. To it, the same bytes at a later time are the same object, and a marker on a marker is nothing. With versions, both are new versions.

## Matching

| Option | Verdict |
|---|---|
| Cut both times to whole seconds | Misses a store whose clock is a second ahead |
| Walk both lists in order, within the clocks' margin | An earlier import's record takes the row of a neighbour with the same bytes. An upload that ended after a later put breaks the order, too |
| The longest common subsequence | Not built. It is quadratic, needs weights for the same reason, and still believes the order |
| **Match by id, then by the exact time, then within the margin, in any order** | Chosen. The order only breaks ties |

A last pass matches a multipart object to a row with an earlier time, since stores date it by the start of its upload. Any other row with the bytes of an unmatched version is unsettled, however far apart the times are,
unless an import wrote that version in this migration, both name different blobs, or the row is the later and the version has no data to hide.

## Ids

0.6.0 numbered each row just above what was older, from 1. That reused ids, and left no room beneath a row that came alone.

| Option | Verdict |
|---|---|
| Always number above the migration's version | Safe, but no history could go beneath an object from before the migration, even in a bucket that never had a delete |
| Number from the cluster's present version | Two runs that overlap would choose different ids, and both would store a key that ends in a marker |
| Let tenants reserve a few ids | Access is checked on a node that does not know the leader's version |
| **Number above the migration's version unless it is the bucket's first, and have `migration begin` leave 2^20 ids unused** | Chosen |

A key's first rows start halfway into that room, eight apart. So older rows, corrected rows and clients' later writes all find places. A row's id does not depend on how many newer rows are stored, so a repeated run chooses the same ids.
Outside a migration the import reserves the room itself, which a tenant may not. An import that leaves out old versions does so too, since its message asks the user to enable versioning and import again.

## What a delete has removed

A tombstone did not say whether its delete had destroyed anything, so any delete during a migration kept the key's whole history out. That also broke the undo of a mass delete, which begins by removing markers.

| Option | Verdict |
|---|---|
| Leave no tombstone if only a marker is added or removed | An import's write is conditional on the tombstone, and would no longer notice that delete |
| A second tombstone for real removals | A leader of 0.6.0 writes none, and its absence would count as proof |
| Delete the markers before the migration begins | Changes only the manual, and does nothing for a store that records its deletes |
| **The tombstone says the most that the key's deletes have removed** | Chosen. An older leader's tombstone reads as the worst case |

A put that replaces a null version still leaves no tombstone, since it may have been made before the bucket kept versions. `Veto` keeps out any row that is older than a null version which the file does not list.

## Cost

- The rows of tombstones and of a bucket's tracking have three more fields. Nodes of 0.6.0 keep and ignore them, so no format level is needed.
- During a migration, a delete in a versioned bucket reads the key's tombstone. No other write reads more.
- Beginning a versioned bucket's migration raises the cluster's versions by 2^20, until they reach 2^50.
- An import reads the receipts of a key's versions, and the parts of each version that a row may describe.
- More keys are unsettled: those above, and those whose rows belong beneath a version from before the migration, if the bucket had a delete or another migration before it.

## What it does not do

- An old version that a later file lacks stays stored, as a key does that is merely absent.
- Files without a time cannot be ordered. The bucket then agrees with the last one, or its keys are reported.

## Tests

`VersionImportModelTest` has three seeded models: listings and exports in any order among clients' writes, a store with another clock that records its writes, and the undo of a mass delete. `VersionTransferTest` has the single cases.
