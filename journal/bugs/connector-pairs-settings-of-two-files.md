# The connector pairs Spark's seeds with a bucket's endpoint in Hadoop's file

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/callers/hadoops-bucket-endpoint-is-paired-with-sparks-seeds

## How it showed

`spark-defaults.conf` had Quarry's endpoint and one bucket's seeds, but no `fs.s3a.quarry.endpoint`. `core-site.xml` gave that bucket another store's endpoint.
A job read from the other store, which had three files, and listed Quarry's one file.

## Cause

The connector laid Spark's file over Hadoop's, and then preferred the bucket's endpoint, whichever file it came from.

## Fix

The connector reads neither file, and [asks the endpoint](connector-answers-for-another-store.md).

## Test and cost

`ConnectorEndpointTest`. Such a job uses plain S3A.
