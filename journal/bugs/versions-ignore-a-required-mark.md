# Reads of versions ignored `requiringCompleteBuckets()`

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the Java client

## How it showed

Such a view answered `versions().stat` and `versions().list` for a bucket that was not marked complete. By reading, so did listings of uploads and parts, and a snapshot's scans.

## Cause

`Scope.read` asked for the mark only in four operations.

## Fix

Every read of a bucket's objects, versions, uploads or parts asks for it. A scan spans buckets, so the node refuses it in such a view. The reads within `putInSteps` and `Migrations.finish` serve writes, and ask for no mark. Neither do reads of a bucket's own settings, which tell of the mark, nor the change stream.

## Cost

A program that made those reads through such a view now needs the mark, or a plain session.

## Tests

`CompleteBucketsTest`.
