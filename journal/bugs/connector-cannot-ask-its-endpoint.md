# The connector cannot ask an endpoint that S3A reaches

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** clients/connector-cannot-ask-an-endpoint-that-s3a-reaches

## How it showed

A job with the three settings of 0.4.0's manual waited 60 s and failed, though plain S3A listed in the same JVM. It had exempted its endpoint from an HTTP proxy with `http.nonProxyHosts`,
or had turned off the SDK's check of certificates. The fix's test showed a third way: behind an HTTP proxy that wants a password, the 407 passed for another store's answer, and the job listed with S3A.

## Cause

The connector [asked its endpoint](connector-answers-for-another-store.md) with `HttpURLConnection`, and imitated two of S3A's options. [A later fix](outage-switches-a-new-job-to-s3a.md) made every failed connection mean "try later".

## Fix

S3A's own client sends the question, as a HeadBucket with `x-quarry-which-cluster`. Hadoop 3.3 has version 1 of the AWS SDK, which is called by reflection. Later releases have version 2.
The request is now signed, so a node refuses it on purpose, and the proxy drops its signature so that a limited key's question reaches a listener too. Still only an answer decides.

| Rejected | Why |
|---|---|
| Imitate more options, or ask directly when the HTTP proxy fails | The next option would be missing |
| Take a failed handshake for another store | The job would lose its listings of one moment |
| Send it through S3A's client without credentials | A job's own signer may not expect that |

## Cost

A job without `fs.s3a.quarry.endpoint` needs S3 credentials even if it only lists. On Hadoop 3.3, S3A logs one warning for each such file system: "Access to S3A client requested".

## Tests

`ConnectorEndpointTest.theQuestionLogsInToTheJobsHttpProxy` fails without the fix. `aNodeNamesItsClusterToAJobWithValidKeys` covers the node's refusal.
`SparkTest.asksAnEndpointThatIsExemptFromTheHttpProxy` covers both SDKs and the proxy.

The fix was first made in c0d49948, and taken back unreviewed before 0.5.0. The example store has since learnt S3, and it would have accepted the signed question, so a job would have taken it for another store.
`S3FrontEnd.requestOf` now refuses the question for both, as `ObjectStoreS3Test.theStoreNamesItsClusterToTheConnectorsSignedQuestion` shows.
