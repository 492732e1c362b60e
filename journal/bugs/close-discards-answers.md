# Closing a pipelined connection discards the answers of writes that happened

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of how HTTP writes are dated
- **Cases:** close-discards-answers-of-done-writes

## How it showed

A caller pipelined 150 listings and puts, and began to read 8 s later. 26 puts were carried out, but only 16 to 23 got their 200 before a reset. The manual said to send the unanswered ones again.
No release had this: it came with [the close after a wait of 4 s](abandoned-put-overwrites-later-write.md).

## Cause

`HttpConnection.send` closes with unread requests in the socket, so the kernel drops the responses that it has not yet sent.

## Fix

None has been tried, but the manual now says that those outcomes are unknown. Shut the output, and drop the input until the caller closes or a time limit passes.

## Tests

None yet.

## Cost

None.

## What remains

All of it. Read responses while you send.
