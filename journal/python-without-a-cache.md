# Python without a cache

## The problem

The file system [kept s3fs's listings cache](python-package.md), so by default it [missed acknowledged writes](bugs/python-cache-hides-writes.md). A second cache, for a glob's matches, imitated the first and caused two more bugs.
But that cache also protects jobs by accident. One that reads `in/*.csv` and then removes `in/*.csv` spares the files that arrived in between, since the second expansion is stale. Turning the cache off would have lost those files.

## Reads

The cache is now off unless a job asks for it. With it on there is only s3fs's, so a glob lists whole folders, in parallel and in one snapshot. With it off, a glob uses a node's pattern as before.

These are requests and seconds for 200 small files in ten folders, and for the last two rows 20,000 in 200. The two settings alternated three times, on three cores of a crowded machine. The counts are exact, and the times only hints.

| | The default | Its seconds | With the cache | Its seconds |
|---|---|---|---|---|
| pandas, `read_parquet` | 609 | 9.0, 9.1, 5.4 | 207 | 2.0, 3.1, 1.7 |
| pyarrow, a dataset to a table | 607 | 6.2, 6.2, 2.8 | 205 | 3.0, 1.6, 1.0 |
| Dask, `read_parquet` | 1,610 | 4.4, 5.3, 9.3 | 404 | 2.6, 3.9, 5.2 |
| Dask, planning `read_csv` | 404 | 2.8, 2.5, 2.9 | 29 | 1.5, 0.6, 2.6 |
| Dask, `read_csv` | 804 | 7.5, 4.0, 5.3 | 229 | 2.7, 2.1, 2.7 |
| `cat` of a pattern | 401 | 1.2, 0.9, 1.4 | 214 | 0.5, 0.4, 0.5 |
| A glob of a tenth | 11 | 0.10, 0.11, 0.11 | 224 | 0.45, 1.0, 0.37 |
| `find` | 27 | 0.15, 0.23, 0.13 | 27 | 0.80, 0.14, 0.15 |

So the default costs one to six stats for each file, and makes a job on tiny files two to three times as slow. Listeners answer those stats. Large files were not measured.

## Removals

These options were compared by reading s3fs. Only the last was built.

| Option | Why not |
|---|---|
| Fill s3fs's cache, and let only removals read it | A glob would have to list whole folders, which took 224 requests against 11. |
| Remember the latest listing | `copy(p)` and then `if glob(p): rm(p)` would lose the newcomers, where s3fs keeps them. |
| Remember the first listing, and spare the rest | A job that lists, later copies a newcomer, and then removes would silently keep that file, and copy it twice. |
| Refuse whenever a newcomer matches | A consumer beside a busy producer works on s3fs, and would never finish. |
| Compare log indexes, and keep no names | The store's listings have none, and it answers during a fall-back. |
| **Remember the first listing's names, and what the job has read since** | |

A newcomer that the job has read or copied is removed, and one that it has never seen is spared. If it has only seen the name, we cannot know whether another process dealt with the file, so `rm` changes nothing and says why.
The memory holds names, where s3fs held whole entries, and ends when s3fs's would. So a job that writes below the folder between its listing and its `rm` is unprotected, as it is on s3fs. An explicit `use_listings_cache=False` keeps its meaning, and has no memory.

My first version spared too much, in two ways. It took a folder that the pattern itself names for a newcomer. And a pattern such as `*/*/` matches a folder's marker that the glob never lists, so old markers looked new.
A seeded test found the second: with no other writer, a removal must take exactly what s3fs expands.
