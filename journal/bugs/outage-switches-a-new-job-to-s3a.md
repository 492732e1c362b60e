# A job that starts during an outage lists with S3A

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to the proxy and the connector
- **Cases:** testing/cases/proxy/outage-switches-a-new-job-to-s3a

## How it showed

A job without `fs.s3a.quarry.endpoint` made its first call while all nodes, the only listener or the proxy restarted. Its listing missed a file that was being moved, though every moment had a copy.
That breaks H3 and H8. It showed after each of the three outages in two runs of two. No release has it.

## Cause

The connector [asked its endpoint](connector-answers-for-another-store.md) twice, and then took silence for another store. It waited for the cluster in between, but the proxy needs two good health checks more.
A 500, 502 or 504 counted as another store's answer at once.

## Fix

Only an answer decides. A failed connection, or a status that means "try later", is retried for `fs.s3a.quarry.retry.time`. The call then fails, and names the setting.
S3A still answers at once for a bucket that the cluster refuses. The question [goes through the client of S3A](connector-cannot-ask-its-endpoint.md), since a job that needs an HTTP proxy could otherwise never start.

## Cost

Without the setting, a job cannot start through the proxy while no listener is ready. In 0.4.0 a voter would have answered.
A job for another store fails too, if that store's root cannot be asked and Quarry has a complete bucket of the same name.

## Tests

In `ConnectorEndpointTest`: `aCallWaitsForAnEndpointThatCannotSayYet`, `anEndpointThatNeverSaysFailsACallUnlessTheClusterRefusesTheBucket` and `theQuestionGoesThroughTheJobsHttpProxy`.
`anEndpointThatCouldNotSayIsAskedAgain` demanded the switch to S3A after a 503. `anEndpointThatNamedNoClusterIsAskedAgain` makes the same assertions after a 403.
An independent model-run review, by reading, accepted that as no easing. The old test asserted the bug itself, and two new tests cover a 503 that passes and one that lasts. No test has a 503 during a later check, once the bucket is on S3A.
