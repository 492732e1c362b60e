# A command that keeps asking shuts out an operator who is far away

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of the passes for operators' requests
- **Cases:** waiting-command-starves-a-far-operator

## How it showed

`upgrade` kept asking while a voter was dead. An operator 160 ms away ran `voter remove`, which never got in. No release had this: it came with [the passes](delayed-admin-request-undoes-a-later-one.md).

## Cause

`AdminFence` ends every pass when it takes up a request, even one that is then refused. A caller that asks more often than another's round trip ends each of that one's passes.

## Fix

None has been tried. One pass for each subject (a voter, a class, the secret, the lead) would let unrelated requests past each other. The passes were kept, since the bug that they mend can lock every caller out.

## Tests

`AdminFenceTest.aFarOperatorGetsInBesideOneWhoKeepsAsking` is expected to fail.

## Cost

None.

## What remains

All of it. Stop the other command, or run this one nearer to the leader.
