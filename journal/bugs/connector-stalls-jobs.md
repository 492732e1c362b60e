# The connector stalls jobs that S3A could serve

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of engines
- **Cases:** engines/restore-fails-running-jobs, engines/dropped-iterators-use-up-snapshots

## How it showed

- After a restore under a new authority, a running job's call waited out `retry.time`, and failed.
- With one voter and no listener, so did the call after 64 dropped iterators.

## Cause

- `Routing.route` waits for `WRONG_CLUSTER`, but the handshake fails first.
- `Scan.pin` frees a dropped iterator's snapshot only at a garbage collection.

## Fix

- If every seed and voter has shown another authority's certificate during a call, the client's `UNAVAILABLE` says so, and the connector turns to S3A.
  Reporting `WRONG_CLUSTER` was rejected: mirrors discard their copy on it, and anybody can show a certificate.
- A scan closes its snapshot once it has fetched its last page. When a node refuses a snapshot, `Snapshots` closes the idler half of the client's, and a scan that is still wanted resumes in a new one.
  A fixed cap would have hurt jobs whose listeners have room. Forcing a collection frees only dropped iterators, but pauses the job and can be switched off.

The first idea was to open each snapshot without retries, to hear a refusal at once. A snapshot inherits that option for its pages, so a separate probe asks instead.

## Cost

A call waits 10 s before it turns to S3A. A job with a credential of the wrong cluster now runs on S3A, where it failed. While a job holds eight snapshots, each new one takes two more round trips.
A listing that lost its snapshot fails if what it has returned has changed. An idle job's dropped listings of over about 8,000 entries still count against its credential until a collection.

## Tests

`ConnectorFaultTest.idleListingsMakeRoomForNewOnesAndCanStillGoOn` and `s3aAnswersWhenEveryNodeHasAnotherAuthoritysCertificate`, and `ForeignNodesTest`.
