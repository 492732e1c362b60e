# An advised Delta setting lets VACUUM delete the log

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of analytics jobs
- **Cases:** `engines/advised-delta-setting-lets-vacuum-delete-the-log`

## How it showed

With `delta.enableFastS3AListFrom`, which the manual advised, `VACUUM` deleted a table's commits and reported success.

## Cause

Delta builds its own listing, with no delimiter and no slash after the prefix, and so takes the log's files for stray data. It does so on any store. Nobody had tried the advice.

## Fix

The manual warns against the setting, and the untried advice for Trino and s3fs is gone. The connector turns Delta's request into a listing of the directory (`DeltaListing`).

Clearing the setting from the connector was rejected, since Delta reads its own copy of the configuration. The proxy cannot help: the request is valid, and signed.

## Cost

Delta lists its log from the start. A job on stock S3A must remove the setting itself.

## Tests

`SparkTest` runs `VACUUM` with the setting, on both releases of Spark.
