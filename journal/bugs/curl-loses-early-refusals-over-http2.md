# curl loses early refusals over HTTP/2

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of the fixes to HTTP
- **Cases:** curl-loses-early-refusals-over-http2

## How it showed

curl 7.88.1 exited with 92 and no status in 26 of 45 requests that earn a 415. None of 45 did so with 0.4.0, or over HTTP/1.1. It depends on timing.

## Cause

By reading, `Http2Streams.Stream.letGo` has sent `RST_STREAM(NO_ERROR)` right behind an early answer since `883f2070`. That is legal, but this curl drops the answer. Every refusal before the body, such as a 401 or a 503, takes that path.
