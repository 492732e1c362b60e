# curl loses early refusals over HTTP/2

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to HTTP
- **Cases:** curl-loses-early-refusals-over-http2

## How it showed

curl 7.88.1 exited with 92 and no status in 26 of 45 requests that earn a 415. None of 45 did so with 0.4.0, or over HTTP/1.1. It depends on timing.

## Cause

By reading, `Http2Streams.Stream.letGo` has sent `RST_STREAM(NO_ERROR)` right behind an early answer since `883f2070`. That is legal, but this curl drops the answer. Every refusal before the body, such as a 401 or a 503, takes that path.

## Fix

An answered stream is reset after up to half a second, unless the caller ends it first. At most eight wait in that way on one connection, so refusals still cannot use up its streams. curl then lost none of 45 answers.

## Tests

Two tests of `Http2LimitsTest` required the reset at once. They now require it within a second, or as soon as a ninth stream waits.
