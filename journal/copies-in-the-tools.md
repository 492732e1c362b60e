# Shared blobs outside the leader

**Problem.** The leader's counts are right only if every way of moving a namespace keeps them, and no tool may lead an older collector to free a shared blob.

## Where a count could be lost

All of these were found by reading, before any test.

| Way | What would have gone wrong | Now |
|---|---|---|
| `import` into a bucket that exists | It sets a bucket's configuration last, because of quotas. Records would have arrived uncounted, and the first delete of a counted twin would have freed their blob | Counting is settled before the first object. A bucket that cannot count alike ends the import |
| A tenant's `export` | It gets no other rows, so the file did not say that blobs were shared | It takes `countBlobs` and the mark from the pinned list of buckets |
| `load` | It has no leader. It would have refused counted buckets, and dropped the mark of uncounted ones | It counts by an external sort of the locations |
| A delete during an import | The blob is freed before its second record arrives | The import refuses counted blobs unless the user vouches for them. See below |

## Writers during an import

At first only the manual forbade them. The check for deleted keys does not help: it sees no overwrite, and no delete in another bucket.
So the last stored holder could go, the stream freed the blob, and the import then stored its twin and exited with 0. The blob was live though announced free, and would be announced again.
No other writer is even needed. A delete marker and the new key of a rename can fall into different batches, and the runbook's recovery of deleted objects stores blobs that their deletes announced.

| Option | |
|---|---|
| A state in which the leader frees nothing | The full cure, which would also let an import run beside a collector. It needs a new kind of row, and a later step that announces what was held back. Not built |
| Look for `frees` in the stream afterwards | The collector may already have acted |
| Refuse files in which two rows share a location | It misses a holder that is already stored, or is in the next file |
| **Refuse every location for a counted bucket, unless `--blobs-kept` is given** | Chosen. It costs one read for each bucket that has locations. It also refuses harmless imports, and nothing checks the user's word |

One command [now orders its own writes](bugs/import-frees-a-renamed-objects-blob.md), so that a rename in it frees nothing.

## CopyObject

| Option | |
|---|---|
| A stat, and a put of the body | It works at level 2 and never conflicts. But a copy onto itself could undo a put between the two |
| One native copy | The reply needs the etag, and S3's conditions include times and lists, which the leader does not test |
| **A stat, and a copy that requires its version** | Chosen. After five lost races it gives 409 |

The key of an SDK's retry has the source's etag, since the leader remembers only a version and a time. Without it, a repeated answer could give the etag of a source that was never copied.
Objects with a location are refused: one stray `aws s3 cp` would otherwise mark both buckets for good, and stop their collectors.

## Times

One run, on four cores of a busy machine that also ran three voters, a listener and a mirror. Calls are medians of 30 to 200 from Python. Commands ran once, and include the JVM's start.

| | Small | Large |
|---|---|---|
| JSON `copy` between counted buckets: a plain record; 5 KiB of location and attributes | 2.6 and 3.2 ms, beside 2.5 and 2.3 for a put | 3.5 and 3.6 ms |
| JSON batch of 1,000 puts: plain; counted | 16.6 and 19.8 ms | 20.4 and 21.7 ms |
| JSON batch of 1,000 copies | | 29 ms |
| CopyObject: empty; 4 KiB | 7.1 ms, beside 5.5 for a put | 7.2 ms |
| `cp`: one object; a folder of 50,000 | 0.88 s | 2.7 s |

The widest gap is CopyObject's extra stat. It was left.
