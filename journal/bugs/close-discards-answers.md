# Closing a pipelined connection discards the answers of writes that happened

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of how HTTP writes are dated
- **Cases:** close-discards-answers-of-done-writes

## How it showed

A caller pipelined 150 listings and puts, and began to read 8 s later. 26 puts were carried out, but only 16 to 23 got their 200 before a reset. The manual said to send the unanswered ones again.
No release had this: it came with [the close after a wait of 4 s](abandoned-put-overwrites-later-write.md).

## Cause

`HttpConnection.send` closed with unread requests in the socket, so the kernel dropped the responses that it had not yet sent.

## Fix

`LingeringClose` shuts the output, after TLS's own close, and drops the input until the caller closes or 30 s have passed.
Every close that follows a response goes that way: one that the response announces, one after a refused or malformed body, and that of an idle connection when a listener stops.

## Tests

`PipelinedWritesTest.aCallerThatReadsLateGetsEveryResponseBeforeTheClose`. On real processes, a late reader got 4 of 13 answers before, and gets all 13 now.

## Cost

A caller that never closes keeps its connection's place for 30 s more. A listener with open HTTP connections takes 0.25 s longer to stop, or up to 5 s if a caller goes on sending.

## What remains

A caller that has not read its responses can still lose them if it sends after those 30 s, or after 0.25 s of silence at a listener that is stopping. A voter that stops closes at once.
So can one that is evicted for being slow or for want of memory. It sees a broken connection, and the manual calls those outcomes unknown.
