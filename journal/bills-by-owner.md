# Bills by owner

**Problem.** A bucket can change hands in the middle of a period, and each owner must be billed for exactly its own milliseconds. That must hold through gaps, rewinds, repairs and
restores. Bills by bucket, and the databases that hold them, must stay as they are.

## Where the owners' sums live

Only the last option was built.

| Option | |
|---|---|
| A table of owners' spans, joined with the periods when a bill is made | A period has one sum, and the bytes held vary within it, so a split by time would be an estimate |
| The owner as a third key of `usage_periods` | Every query, checksum and closed period of earlier releases would change meaning |
| Closing a period at each change of owner | One update would write a row for every bucket |
| **A second set of accounts, only for buckets with an owner** | Chosen. They use the same arithmetic and pages, under the numbers 256 to 511. Their rows go into a second table, under the period's own checksum. Time without an owner is the difference, so both bills have one total |

A change to a bucket without an owner costs one more lookup in a map. `verify` shares no arithmetic with the meter here either.

## Who owned a bucket after a gap

After a gap the meter goes on from `bucket_usage`, which has no owners.

| Option | |
|---|---|
| Owners in that view | Views map objects, and are built from scans of objects. It would have been the only one with rows of another source |
| A pin at the view's index | No node can open a pin in the past |
| A mark for "owner unknown" | A third state in every table and bill, for a case that the next option avoids |
| **List the buckets now, and undo the updates since** | Chosen. Each update names the owner that it replaced, and a bucket's first update after the index decides. So the listing's pages may be of any later indexes |

If the log no longer reaches back to the view's index, the meter waits for later totals. It could not have gone far from those totals in any case.
An archive's base has the owners among its other rows.

## Programs of 0.3.0

They are not told of updates. A mirror that takes over such a database searches for the owners once. An archiver of 0.3.0 keeps the new owner's row, but not the change with
the old owner. Bills refuse such an entry, since reading past it would bill the wrong owner without a sign.

**A wrong guess.** We expected owners to leave the documented JSON mirror alone. The first bucket with an owner made every full `scan` of a pin fail, by a refusal that is
meant for old backup programs. `OpenApiTest` found it. JSON now says that it knows of other rows.

## Imports

An exported bucket may hold more than its quota, so the import gives it its owner when it makes it, and its quotas last. A resumed import must tell a bucket that still waits
for its quotas from one whose quotas were removed on purpose. The count of its updates does that.

A rename that keeps its time made an older inventory's row look newer than the object, which the row would then have replaced. A tombstone on its target mended that only
during a migration. [The record now has the rename's time](bugs/import-replaces-a-renamed-object.md).

## Times

One run, on four cores that also ran three voters, a listener and a mirror. Calls are medians of 20 to 200 from Python, and commands include the JVM's start of about 0.7 s.
The cluster was still warming up: the same plain put took 12.5 ms in the first round and 5.9 ms in the second.

| | Small | Large |
|---|---|---|
| JSON `update-bucket`: an owner; 32 KB of settings | 3.7 ms | 6.8 ms |
| JSON `stat-bucket` of those | 1.3 ms | 1.2 ms |
| JSON `patch`: 16 bytes; 4 KiB | 3.3 ms | 3.8 ms |
| JSON batch of 1,000 puts: in one bucket; in 1,000 | 12.7 ms | 16.0 ms |
| JSON `list-buckets` of 1,000: plain; with details | 4.6 ms | 7.0 ms |
| S3 put: plain; with `If-Match: *` | 5.1 ms | 5.3 ms |
| `batch`: one operation; 1,000 buckets | 0.83 s | 0.95 s |
| `update-bucket`: one; 20,002 | 0.91 s | 1.9 s |
| `import` of 20,000 buckets: plain; with owners and quotas | 3.1 s | 4.4 s, and 8.7 s as the cluster's first load |
| `bill` of 20,002 buckets in six periods: by bucket; by owner | 1.5 to 1.6 s | 1.6 to 1.7 s |

The largest gap is the import's, which reads and updates each bucket once more. It was left.

## Do the tests notice?

| Fault | Tests that failed |
|---|---|
| A rewind does not undo owners | `OwnerBillTest`, `SeededPeriodsTest` |
| The search takes today's owners for the earlier ones | The same |
| A former owner's accounts go on accruing | `OwnerBillTest`, and the simulator, first at seed 62. Its first 20 seeds passed |
