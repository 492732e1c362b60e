# The connector misses a path that turns into a directory

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the connector
- **Cases:** testing/cases/tools/connector-misses-a-path-that-always-existed

## How it showed

While files were each renamed into a directory of their own name, `exists` now and then said that there was no such path. Plain S3A never did.

## Cause

`View.status` asks about the file and the directory at once. The listing can reflect an index before the rename, and the stat an index after it.

## Fix

If both find nothing, and the listing reflects the earlier index, the connector lists again. That gives S3A's own order, so the opposite change can still be missed, as on S3.
We did not insist on one index for both, since under steady writes they would seldom agree. [A later fix](connector-cannot-list-a-changing-path.md#fix) found a way, and replaced this one.

## Test and cost

`ViewTest`. The case then missed the path in none of 74,083 calls. A path that does not exist sometimes takes one more read.
