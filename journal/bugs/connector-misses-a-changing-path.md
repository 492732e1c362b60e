# The connector misses a path that turns into a directory

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of the connector
- **Cases:** testing/cases/tools/connector-misses-a-path-that-always-existed

## How it showed

While files were each renamed into a directory of their own name, `exists` now and then said that there was no such path. Plain S3A never did.

## Cause

`View.status` asks about the file and the directory at once. The listing can reflect an index before the rename, and the stat an index after it.
