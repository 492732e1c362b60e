# `SmallNodeTest` sometimes waits for a shortage that cannot come

- **Kind:** other
- **State:** fixed
- **Found by:** a full run of the tests on a loaded machine
- **Cases:** none

## How it showed

`othersAreServedWhileManyCallersLeaveLargeRepliesUnread` failed once for reads of changes: the node counted no shortage within a minute.

## Cause

The test was wrong. It sent one flood, and waited for the node to run short. Lists and scans reserve their room at once, but reads of changes need two large pages
to be built first. A node that passes its lag limit in that time rightly refuses the whole flood, and nothing is left to make it short.

Stopping the voter for 3 s as the listener's flood begins gives the same failure at the same line. That this is what happened in the one failed run is an inference.

The first guess was that slow decoding let every read pass its two seconds in `ChangeFeed`. With the decoding threads starved the test still passed, twice: each
connection's reads wait their turn in a `FairQueue`, so the flood lasts.

## Fix

The test floods again every ten seconds until the node has run short. The minute, the first flood and the checks afterwards are unchanged. With the same stop of
the voter it passes.

## Tests

The test itself.

## Cost

None.
