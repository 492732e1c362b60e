# The example store ignored a write's deadline

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the example store and versions
- **Cases:** objects/store-ignores-a-writes-deadline

## How it showed

A proxy held a put and a delete past their `x-quarry-deadline`. The store carried both out, over later puts. A listener gave both 503.

## Cause

Only a node's connection read the header. The store counted the leader's 5 s from the commit, whatever the request said.

## Fix

Every write of a store passes `StoreExchange.dated`, which asks `WriteAge` for the deadline, as a node does. It refuses a write that is late, and otherwise ends the leader's time at the deadline. Without the header, the 5 s still count from the commit, so a long body succeeds.

## Test

`ObjectStoreRetriesTest.noWriteIsTakenAfterItsDeadline`, `aDeadlineHoldsUntilTheCommit` and `withoutOneAWriteMayTakeLong`.
