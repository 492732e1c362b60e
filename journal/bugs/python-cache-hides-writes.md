# Python's file system hides other jobs' writes

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** a model-run review of the known limits, and independent model-run testing of the clients
- **Cases:** `clients/refreshed-glob-keeps-a-deleted-file` and `clients/glob-costs-a-request-for-each-file`

## How it showed

With default options, `ls`, `exists` and `size` missed acknowledged writes. After a refreshed glob found nothing, `exists` still knew the deleted match. And `open_files` of 3,000 files sent 3,011 requests, where s3fs sent 31.

## Cause

The package kept s3fs's cache on, and had a second one for a glob's matches. A refresh dropped only the folders that still had a match, and s3fs's `isdir` never looked in it.
`find` also overwrote cached listings, which s3fs keeps.

## The fix

The cache is off unless a job asks for it, and the second cache is deleted. With the cache on, a glob reads and fills whole listings, as in s3fs. With it off, a match answers one `isdir`.

## The test

`test_by_default_a_read_sees_other_jobs_writes` and the five tests after it, in `test_filesystem.py`.

## The cost

[The design](../python-without-a-cache.md) has the figures.
