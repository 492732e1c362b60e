# Copies by AWS CLI 2.36 are refused

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of S3 tools
- **Cases:** testing/cases/tools/aws-cli-cannot-copy

## How it showed

Every `aws s3 cp` or `mv` between two keys got 501, and changed nothing.

## Cause

The CLI sends `x-amz-object-annotation-directive: EXCLUDE`, which `RequestField` does not list, although it asks for what a node does anyway.

## Fix and test

Both directives are accepted, for tags and for annotations, since no object has either. A copy that gives tags is still refused. It costs nothing.
`AwsSdkTest.anInlineObjectIsCopiedUnderConditionsOnBothEnds` sends them.
