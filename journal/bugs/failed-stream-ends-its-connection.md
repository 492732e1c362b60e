# One failed HTTP/2 stream ends the others

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the JSON and S3 ports
- **Cases:** http/cancelled-listings-close-the-http2-connection, http/one-stream-too-many-closes-the-http2-connection, http/refused-puts-use-up-the-http2-streams

## How it showed

The 201st cancelled listing, or the 101st stream of a new connection, closed the connection, and puts beside it lost their replies. A hundred refused puts with `Expect: 100-continue` left no stream for the next.

## Cause

| What failed | Why it reached other streams |
|---|---|
| A cancelled response | Netty answered the reset with its own, and its encoder allows 200 of those in 30 s |
| A stream too many, or a malformed header name | Netty did not record the stream, so its body was an error of the connection |
| A request that was refused before its body | Its stream stayed open |
| A slow body, or a refusal that found no memory | The budget could only close connections |

The malformed name and the last row were found by reading, during the fix.

## Fix

`Http2Streams` counts the streams itself, and `Http2Codec` records every stream that it resets. Frames of a closed stream are dropped, and resets have no limit on their rate.
A stream whose answer has left before its body came is reset with `NO_ERROR`. A slow or unpayable stream is reset with `CANCEL`, which unlike `REFUSED_STREAM` does not claim that nothing was done.

If the socket itself has stopped, a late stream still closes the connection. A reset would free nothing then, and a second wait would outlast the 2 s for which other reads wait for room.

## Cost

None that was measured.

## Tests

New cases in `Http2LimitsTest`, and `Http2BystanderTest`. The old test of the 101st stream passed with the bug, since it looked for the refusal and overlooked the `GOAWAY` behind it.
Two tests expected a slow stream to close its connection. They now expect its reset at the same time, and every place to be free afterwards.
