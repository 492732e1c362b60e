# The connector pairs Spark's seeds with a bucket's endpoint in Hadoop's file

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/callers/hadoops-bucket-endpoint-is-paired-with-sparks-seeds

## How it showed

`spark-defaults.conf` had Quarry's endpoint and one bucket's seeds, but no `fs.s3a.quarry.endpoint`. `core-site.xml` gave that bucket another store's endpoint.
A job read from the other store, which had three files, and listed Quarry's one file.

## Cause

`Settings.endpointOfSeeds` lays Spark's file over Hadoop's, and then prefers the bucket's endpoint, whichever file it came from. [The opposite pairing](connector-answers-for-another-store.md) is fixed.

## Fix

An endpoint in the file that has the seeds hides those of the other file (`Settings.hidingOtherEndpoints`).

## Test and cost

`SparkDefaultsTest`. Such a job uses plain S3A.
