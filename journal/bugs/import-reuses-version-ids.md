# `import` gives a removed version's id to another

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of imports
- **Cases:** operator/import-gives-a-removed-versions-id-to-another

## How it showed

A stat by a removed version's id gave a later object, and a repeated delete destroyed that object.

## Cause

Rows were numbered from the versions that were still stored.

## Fix

Rows get only [ids that are sure to be unused](../one-planner-for-imports.md#ids). If too few are, the key is unsettled.

## Tests

`VersionTransferTest.noRowGetsTheIdOfARemovedVersion`.

## Cost

See [the design](../one-planner-for-imports.md#cost).
