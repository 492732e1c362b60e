# An S3 copy accepted an ACL, and kept its source's

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the S3 port
- **Cases:** none

## How it showed

CopyObject with `x-amz-acl: private` succeeded, and the copy had its source's attributes, in which Quarry may keep a public ACL. `x-amz-tagging-directive: REPLACE` was ignored likewise.

## Cause

The S3 port took both headers to ask for what happens anyway. That holds only for an object without attributes.

## Fix

Such a copy gets 400 if its source has attributes. The leader judges that with the source's other conditions, and the port does under a leader of 0.4.0.

| Rejected | Why |
|---|---|
| Giving the copy no attributes | They are opaque. A move, or a copy onto itself, would lose tags and checksums with the ACL |
| Refusing the headers for every source | rclone sends `x-amz-acl` with each copy once `acl` is set |
| Treating `x-amz-object-annotation-directive: EXCLUDE` alike | The AWS CLI sends it unasked |

## Cost

A tool that always sends `x-amz-acl` cannot copy objects that have attributes. A copy with neither header keeps them, though Amazon's would be private.

## Tests

`AwsSdkTest.aCopyThatSetsTheAclOrTheTagsIsRefusedIfAttributesMayHoldOthers` and `S3ConditionsTest.aCopyThroughAnOldLeaderDoesNotKeepAnAclThatItShouldReplace`.
