# A command that keeps asking shuts out an operator who is far away

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the passes for operators' requests
- **Cases:** waiting-command-starves-a-far-operator

## How it showed

`upgrade` kept asking while a voter was dead. An operator 160 ms away ran `voter remove`, which never got in. No release had this: it came with [the passes](delayed-admin-request-undoes-a-later-one.md).

## Cause

`AdminFence` ends every pass when it takes up a request, even one that is then refused. A caller that asks more often than another's round trip ends each of that one's passes.

## Fix

A caller whose pass has failed it joins a line, and the leader takes up nobody before the head of that line, not even a client of an older release. Every request that is taken up still ends every pass.
In the client, each call has its own pass, since a pass now also tells its caller's place.

The line then let [a caller with a short timeout lock itself out](impatient-operator-locks-itself-out.md).

The first idea was one pass for each subject. It was not built. Changes of different voters, the lead and revocations all bear on each other, so they would have been one subject,
and a waiting `voter add` would still have shut out the `voter remove` that it waits for.

## Tests

`AdminFenceTest`, `DelayedAdminTest.aFarOperatorGetsInBesideOneWhoKeepsAsking` and `WriteRoutingTest.eachAdminChangeCarriesItsOwnPassOnce`.
In the original case, on real processes, the far `voter remove` now takes 4 s, and the waiting `upgrade` then succeeds.

## Cost

An operator's request waits up to two round trips of each caller before it in the line, and keeps asking meanwhile. A caller that dies in the line holds the others up for 2 s at most.
One whose round trip is over 2 s keeps no place.
