# A misspelt bucket is called unmarked

- **Kind:** other
- **State:** narrowed
- **Found by:** [a model-run review](../review-of-the-python-package.md)
- **Cases:** none

## How it showed

The Python client said that a bucket which did not exist was "not marked complete".

## Cause

A node must not call such a bucket missing, since the store may have one that was never recorded. Its message named only one of the two causes.

## The fix

The message says "unknown or not marked complete". The code stays `BucketNotComplete`, since the caller must ask the store in both cases.

## The test

`test_the_refusal_of_a_misspelt_bucket_says_that_it_may_be_unknown`.

## The cost

None.
