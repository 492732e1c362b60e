# The connector answers for another store's bucket

- **Kind:** wrong answer
- **State:** narrowed; seeds that are in no local file need the new setting
- **Found by:** independent model-run testing of analytics jobs
- **Cases:** `engines/other-stores-bucket-is-listed-from-quarry`, `leads/job-for-another-store-is-answered-from-quarry`

## How it showed

A job with another store's endpoint listed Quarry's bucket of the same name.

## Cause

Nothing tied the seeds to an endpoint. The connector only compared the endpoint before and after S3A applied a bucket's settings.

## Fix

`fs.s3a.quarry.endpoint` names the endpoint of the seeds. Its default is the endpoint that was set beside them.

Requiring it was rejected: every job of 0.4.0 would have fallen back to S3A, and silently lost its listings of one moment.
Spark merges `spark-defaults.conf` with a job's own endpoint, so the connector reads that file too (`SparkDefaultsTest`).

## Cost

One more setting.

## Tests

`ConnectorTest.someJobsStayOnPlainS3a` and `aBucketWithItsOwnEndpointNeedsItsOwnSeeds`. `aBucketsSeedsInTheSitesFileDescribeTheSitesEndpoint` covers `core-site.xml`.

## What the first fix missed

Independent model-run testing of it found another way (jobs-bucket-endpoint-is-listed-from-quarry). `core-site.xml` had a bucket's seeds, and a job set that bucket's endpoint to another store.
`Settings` took the job's endpoint without asking where the seeds were set. It now looks at the site's files first.

Reading Spark's file opened one more, which independent model-run testing found (testing/cases/proxy/sparks-endpoint-is-listed-from-quarry). Another store's endpoint in that file was paired with the seeds in `core-site.xml`.
The file now counts only if the seeds come from it (`SparkDefaultsTest.theEndpointComesFromTheFileWhoseSeedsCount`).

## What remains

Seeds may reach a process only in the job's merged settings, as on an executor without Spark's file. Nothing then says which endpoint they were set beside. testing/cases/proxy/sparks-seeds-answer-for-a-jobs-endpoint shows it.
Comparing a sample of keys with the store was rejected, since the usual other store holds a copy.
