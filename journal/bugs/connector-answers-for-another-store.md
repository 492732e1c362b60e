# The connector answers for another store's bucket

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of analytics jobs
- **Cases:** `engines/other-stores-bucket-is-listed-from-quarry`, `leads/job-for-another-store-is-answered-from-quarry`, testing/cases/proxy/sparks-seeds-answer-for-a-jobs-endpoint

## How it showed

A job with another store's endpoint listed Quarry's bucket of the same name.

## Cause

Nothing tied the seeds to an endpoint. The connector only compared the endpoint before and after S3A applied a bucket's settings.

## Fix

The invariant: the connector answers only for an endpoint that `fs.s3a.quarry.endpoint` names, or at which a node of the same cluster has answered.

Without that setting, a file system's first call [sends a HEAD](connector-cannot-ask-its-endpoint.md) with `x-quarry-which-cluster` to the job's endpoint. The proxy gives it to a listener, whose refusal has the cluster's id.
Any other answer leaves the bucket to S3A, and the connector asks again with each check of the mark. If the endpoint cannot say and the cluster is down, the call fails as in any outage.
A job with no endpoint uses plain S3A.

| Rejected | Why |
|---|---|
| Require the setting | Every job of 0.4.0 would lose its listings of one moment |
| Compare a sample of keys with the store | The usual other store holds a copy |
| Trust `server: quarry-meta` | The other store may have a cluster of its own |
| Compare a continuation token, which is tied to its cluster | It needs two keys in the bucket, and a call into each AWS SDK |

## What failed first

The first fix took the endpoint that was set beside the seeds, in `core-site.xml` or `spark-defaults.conf`. Independent model-run testing broke it four times:

- A job set a bucket's endpoint over the site's seeds for it (testing/cases/proxy/jobs-bucket-endpoint-is-listed-from-quarry).
- Spark's endpoint was paired with Hadoop's seeds (testing/cases/proxy/sparks-endpoint-is-listed-from-quarry), and then [the reverse](connector-pairs-settings-of-two-files.md).
- An executor has only the merged settings, and no file.

Where a setting stands is a guess at what was meant, so the connector no longer reads those files.

## Cost

One more request for each file system whose endpoint is not named. A job that goes straight to Quarry, or through a proxy or listeners of 0.4.0, uses plain S3A until the setting names its endpoint.
One that starts while no listener is ready [waits for one](outage-switches-a-new-job-to-s3a.md). Anyone who can reach the proxy can learn the cluster's id.

## Tests

`ConnectorEndpointTest` tries 16 layouts of the settings against the same cluster, another cluster and a plain store, and checks whose object the job sees.
It replaces `SparkDefaultsTest`, which checked only helper methods and passed without its fix, and `ConnectorTest`'s test of `core-site.xml`, whose other store was a listener of the same cluster.
`ProxiedListingsTest.theConnectorCanLearnWhichClusterListsHere` and `SparkTest` cover the proxy.

## Independent model-run review

The fix caused [one new bug](outage-switches-a-new-job-to-s3a.md), which is fixed.

A job with the three settings of 0.4.0's manual listed and read its files in every layout tried, on the Hadoop of Spark 4.0. Its listings showed one moment through the new proxy, with either release's `site.cfg`.
Straight to the store, or through 0.4.0's proxy, they did so only after the changelog's step. Nodes of 0.4.0 were not tried.

- `ConnectorEndpointTest` is stricter than the tests that it replaces. Six of its seven runs failed on the connector from before the fix, two of the layout runs with the wrong store's object.
- `ConnectorFaultTest` keeps its assertions, limits and workload. But it now names its endpoint, so it no longer puts a job with three settings through faults. The new bug's tests do.
