# A review of the Python package and the JSON calls

This review is model-labelled. The reviewer wrote none of the code. It used the installed wheel, with s3fs 2026.9, on three voters, two listeners, the example store and HAProxy.

## What it found

| Fault | How it was found | Fix |
|---|---|---|
| **A stale answer.** After `glob("d/part-*")`, another job's overwrite or delete stayed hidden from `size` and `exists`, even after a second glob. Stock s3fs shows both at once. | By reading fsspec. It passes the start of the name as a prefix, and s3fs does not cache such a listing. The package cached every glob's matches. | It caches matches only where s3fs caches the directory. Five of the new test's eight patterns fail without that. A size after such a glob now costs a request, as in s3fs. |
| `find` with a very large `maxdepth` spun on the I/O thread, 2 s for a million, and an infinite one raised `TypeError`. | By reading the loop that lists ahead | The loop ends with the tree. |

The first random comparison missed the stale answer, as the author's had, since all its writes went through the same file system and cleared its cache.
A second one made another job write between two calls. After the fix, s3fs was stale in 203 of 2,086 calls, and the package never where s3fs was fresh.

## Jobs while nodes fail

Two writers created, overwrote and deleted keys through the proxy, with no retries, among 2,500 fixed keys in each of two folders. A third renamed one object between the two ends of 6,000.
Six programs listed, stated and read, and each call was recorded with its times. The scripts are in `jobs-under-faults.patch`. With `RIG` set to a new folder, run `rig.py up`, `faults.py DIR` and `check.py DIR` in a network namespace.

These were each killed, and paused, for 12 s: a listener, the leader, the store, and both listeners. Then the mark was cleared four times, and the proxy was killed.

| Promise | Check |
|---|---|
| A read sees every write that finished before it began, and none that began after it ended. | For each key of each listing, stat and read. A write that failed may take effect at any later time. |
| A listing is whole, or fails. | Every fixed key is there once, with its size. |
| The package's listings and totals show one moment, unless s3fs answered. | One instant fits all keys, and the renamed object counts once. |
| A client's index never falls. | Over its listings and totals |

| Program | Answers in three runs | Wrong | Errors |
|---|---|---|---|
| pyarrow 25 | 5,218 | 0 | 5 |
| s3fs | 687 | 0 | 5 |
| The package's file system | 2,531 | 0 | 2 |
| The package's client | 4,125 | 0 | 59 |
| Polars 1.44 | 924 | 0 | 1 |
| rclone 1.73, with both versions of ListObjects | 1,397 | 0 | 1 |

The second and third runs had ten more readers of snapshots as load. The third came after the last change to the proxy, the nodes and the package.
The checker does object: it rejects most listings once their times are moved by 3 s, and 927 plain listings when it asks one moment of them.

The programs' errors came while the store, the proxy or both listeners were down, or the mark was clear. One other was a snapshot of the client, lost with its paused listener. rclone's was the recorder's own: rclone prints `null` for a key that is deleted during its stat.
The file system failed only to read data while the store was down. The longest call was a listing of rclone, which took 60 s while both listeners failed twice. Spark was not run here.

## What held

- **Programs:** pandas, Dask with threads and processes, pyarrow, forks, spawns, and 2,000 asynchronous stats at once.
- **Equal answers:** 1,400 listings and totals of awkward keys against a model, 132 calls on thousands of keys against s3fs, and buckets with versioning enabled and suspended.
- **A mark cleared** before the 1st, 2nd, 3rd, 7th or 12th call of a `find` or `glob`: s3fs gave the whole answer. A new policy, a deleted bucket and a key adopted again as limited each stop an open snapshot.
- **A restore:** the file system follows it. An older client gets `WrongCluster`, in the middle of its pages too, and its snapshot is refused.
- **72 snapshots at once on one key,** which pass through the proxy's queue: none of 830 lost its pin. Another tenant's slowest call took 0.9 s.
- **Guards,** at the proxy, a listener and a voter: other tenants' buckets, by URL, body, pin, range or token; unmarked buckets; limited and temporary keys. At the first two, also unsigned, changed and presigned bodies, and other fields and operations. No reply had a location, attributes, inline data or user metadata.

Recursive `mv`, pyarrow with both a URL and a file system, and `simplecache::` with a compressed file fail just as they do with stock s3fs.

## Left as it is

- A pin belonged to whoever knew its id, and outlived its bucket. [Both were fixed later](last-fixes-of-the-s3-path.md#pins).
- A bucket that does not exist gives the client `BucketNotComplete`.

## Tests and fixes that were read

The proxy's fixes for restores, hidden tokens and the port 443 showed no fault. One cost is that any GET with an escaped letter or hyphen in a parameter's name got 400, even for an object. [That was narrowed](last-fixes-of-the-s3-path.md#the-proxy-beside-050).
No changed test of the gateway, the proxy or the store's contract is weaker. Two tests of the null version now run against a node below level 4, with the same assertions, and `S3VersionsTest` has level 4.
