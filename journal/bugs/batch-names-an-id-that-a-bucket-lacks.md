# A batch's reply named an id that its version in a suspended bucket lacked

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of recorded histories
- **Cases:** history/batch-names-an-id-that-a-suspended-bucket-lacks

## How it showed

A batch wrote to an enabled and a suspended bucket, and its reply named a number. A caller that undid the batch by that id left the object in the suspended bucket, whose id is `null`.

## Cause

`VersionOutcomes.reply` preferred the number when the outcome had both kinds of id.

## Fix

Such a reply has no `versionId`. Its `version` is still the enabled bucket's id. Both flags were already logged, so a retry gets the same reply.

## Tests

`VersionsTest.aBatchNamesNoIdIfItsNewVersionsHaveTwo`.
