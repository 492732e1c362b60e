# Last fixes of pins, the proxy and the store

Reviews of [the Python package](review-of-the-python-package.md) and [versions](review-of-versions.md) found these by reading. Each was first shown by a test that failed.

## A repeated put in the example store

P7 says that an SDK's known attempt gets 504 if it would make a second version. The store's retry has its bytes in another blob, so the leader refuses it.
The store then saw that the key held the same bytes, and copied the record onto itself, with no id. Under versioning that copy kept the first as an old, billed version. It was listed as a cost, but it broke the promise.

| Option | Verdict |
|---|---|
| The store asks whether the bucket is versioned | Versioning can be enabled between the question and the copy, and the rule would be written twice |
| It deletes the version that it has just made | Readers and bills would have seen it |
| It sends the copy under the call's id, with no condition | It could renew another writer's record |
| **It sends the copy under the call's id, with `ifVersion`** | Kept. The leader already refuses a known id that changes more than a stamp. It now passes over this one condition, which no S3 call can carry |

An id that was once refused now stays refused in the store too. A put with no id whose commit times out gets 504, where the store used to renew it.
`ObjectStoreS3Test.anEqualPutUnderAKnownIdAddsNoSecondVersion` has four changes of a bucket's state, of which three failed.

## Pins

The manual lets a tenant read through another caller's pin, so binding each pin to its credential would have broken 0.5.0's programs.
A tenant's `close-pin` of another's pin now does nothing, and succeeds as it does for an unknown id.

| To hide a deleted bucket | Verdict |
|---|---|
| End every pin when a bucket is deleted | Any tenant could end backups |
| Compare the bucket's id in the pin and now | Each page of a scan would compare all of the tenant's buckets |
| **Remember the last 1,024 deletions, in memory** | Kept. A tenant gets `PinLost` from another's pin if the read may touch one, or if one since the pin has been forgotten |

A tenant's own pin needs no check, since a credential's names never change. This was later [replaced by binding a tenant to its own pins](bugs/pin-shows-a-former-tenants-keys.md).

## The proxy beside 0.5.0

| In 0.5.0 | Then | Now |
|---|---|---|
| An escaped name went to the store | 400 for any escaped letter or hyphen | 400 only if the name is `continuation-token`, or that is repeated |
| `site.cfg` offered only HTTP/1.1 | It preferred HTTP/2, over which HAProxy drops `:443`. Every client that offers both was exposed | It prefers HTTP/1.1, as nodes do. No caller that worked with 0.5.0 changes its protocol |
| Heads of 63 KiB | 31 KiB | Unchanged, with an upgrade step that `ForwardingTest` tries |

The larger buffers would cost [a ninth of the proxy's time for each HEAD](one-pass-proxy.md#a-cheaper-head), to serve requests that are four times what S3 allows.

## Proofs for 40,000 buckets

`upgrade --store` had never run at its stated size. `testing/bench/marks.py` has three voters of 0.5.0 create and mark the buckets, restarts them on this release, and proves each mark at the example store, at format level 3 and with TLS between the nodes.
All five processes shared three cores of a busy machine, so these are single runs and an upper bound.

| Buckets | Time | Processor seconds: the command | The store | Each voter |
|---|---|---|---|---|
| 4,000 | 78 s | 52 | 46 | 37 to 46 |
| 40,000 | 396 s | 425 | 206 | 157 to 197 |
| 40,000, with the optimizing compiler | **285 s** | 246 | 166 | 121 to 158 |

We had suspected the store's sync of a folder with 40,000 entries, and its collector's visit to every bucket. Neither showed: the rate rose to about 115 a second as the compilers finished, and stayed there to the end.
The cores were the limit. The command took over a third of them, 85% of that in the AWS SDK, under the flags of short commands, which leave out the optimizing compiler.
`upgrade` now has the flags of imports. The machine was less busy for that run, and the other processes took a fifth less too, so the change saves about a quarter of the command's time.
`update-bucket` keeps the short commands' flags, since it mostly names one bucket.

## Left as it is

- **A HEAD's 404 does not name its marker.** [The options](versions-in-the-tools.md#a-heads-miss-does-not-name-its-marker) stand. A reply that said "this bucket has versions" would spare other buckets the second read, but that changes the wire format and the fastest path.
- **No quota limits delete markers.** That needs a stored count, and format level 4 is final. Refusing a marker on a key with no object bounds nothing, since a put, a delete and a delete by id leave a marker too.
- **`ProxyTest`'s health checks** are as [before](ci-on-one-build.md). One run of it on three busy cores met no failed check.
