# A copy takes the wrong source for a key with a space

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of S3 tools
- **Cases:** testing/cases/tools/s5cmd-moves-the-wrong-object

## How it showed

`s5cmd mv` of `a b` stored the bytes of `a+b` at the target, deleted `a b`, and exited with 0. Without such a neighbour, it got `NoSuchKey`.

## Cause

s5cmd writes a space in `x-amz-copy-source` as a plus, as S3 allows. `ObjectCopy.source` decodes that header as a path, in which a plus stays a plus.

## Fix and test

A plus in that header is a space. The cost is that a program which sends a real plus unencoded must now send `%2B`, as it must to S3.
`ObjectCopyTest.aPlusInTheSourceIsASpace`.
