# A flood of `/healthz` fails `/readyz`

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of access rules and tenants

## How it showed

Sixteen HTTP/2 connections with no credential asked a sound voter for `/healthz`. Of 1,000 checks of `/readyz`, 75 got 503 with `too many status requests`. A load balancer would take such a node out.

## Cause

Each probe took one of the 256 places in the queue for the core thread, which discovery and operators' requests share.

## Fix

All waiting probes share one task and one status, which is taken after they arrived. They take no place in that queue, and their connections' budgets bound them. All 1,000 checks now succeed.

A queue for each kind of probe was rejected, since a stranger can flood `/readyz` too. A cached answer was rejected, since it would hide a core thread that hangs.

## Cost

None that was measured.

## Tests

`ProbesTest`. A first test flooded a real node with probes that it reset at once. It passed without the fix, so it was dropped for one that holds the core thread still.
