# An operator's caller with a short timeout locks itself out

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the line for operators' requests

## How it showed

A caller gave up on its request after less than 2 s, and sent it again. Once it had met another operator's request, none of its own got in, and the forwarding node and the leader spun.
No release had this: it came with [the line](waiting-command-starves-a-far-operator.md).

## Cause

`AdminFence` kept each place in the line for 2 s, and gave one to every caller that waited behind it. So each new request waited behind the place of the one before, and left its own for the next.
The client library sent a refused request again at once.

## Fix

- Only a caller that has been overtaken gets a place. So the line grows only when a request is taken up, and callers that give up cannot keep it filled.
- A place lasts 0.25 s and three of its caller's longest round trips, 2 s at most.
- While the leader takes up nobody, the client pauses between attempts, from 2 ms up to 32 ms (`AdminPass`).

Which passes are valid has not changed.

## Tests

`AdminFenceTest.aCallerThatKeepsGivingUpDoesNotWaitBehindItself`, `nearCallersThatLeaveTheLineHoldOthersUpForUnderHalfASecond` and the two tests of a far operator after them,
and `WriteRoutingTest.anAdminChangeThatWaitsForItsTurnAsksOftenButDoesNotSpin`.
On real processes, after a crowd of callers had given up, one with a timeout of 0.2 s got none of 37 requests through in 8 s. It now gets all of 292 through.

## Cost

An operator who waits in the line can notice its turn 32 ms late. One that stalls for longer than its place lasts goes to the end of the line.
