# The proxy turns a later page's refusal into 503

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to the proxy and the connector
- **Cases:** none

## How it showed

A page with a listener's token and a wrong signature got 403 while its key had 63 pages in flight, and 503 at 64. No release has it.

## Cause

[The queue beyond a share](tenants-share-pools-and-queues.md) passes through the frontend that turns refusals into 503, so that Quarry is asked next. Quarry is never asked for such a page.

## Fix

That frontend leaves the status of a later page alone. It costs nothing.

## Tests

`ProxiedListingsTest.aRefusalBeyondTheShareKeepsItsStatus`.
