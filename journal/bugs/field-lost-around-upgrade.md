# A field is lost around the upgrade from 0.1.0

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of upgrades
- **Cases:** leads/old-listener-lists-records-as-whole, security/put-after-upgrade-loses-content-type

## How it showed

A record listed by a listener of 0.1.0 and put back lost its location. A put just after `upgrade` lost its content type.

## Cause

Nodes of 0.1.0 mark no record as partial. `S3Writes.record` goes by the level that its own node has applied.

## Fix

None has been tried. Have the client mark such records, and the leader judge the level.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
