# An export of a lost branch is trusted where no log can check it

- **Kind:** lost data
- **State:** open
- **Found by:** model-run review of [the fix for exports that can be checked](import-trusts-indexes-of-a-lost-branch.md)
- **Cases:** testing/cases/operator/exports-of-two-branches-are-ordered-by-index

## How it showed

A cluster was exported before and after its voter went back to an old disk. An import of both files into a new cluster counted the lost writes as superseded, and exited with 0.

## Cause

Only the cluster's own log can check an export's hash. Two exports of one history are otherwise ordered by index: in another cluster, in `load`, and once the log has been trimmed past them.
An export of 0.4.0 or earlier has no hash, so its own cluster trusts it too, and it can bring back a key that the new branch deleted at a lower index.

## What remains

Ordering no unchecked exports was rejected, since nearly all such pairs are of one branch, and a later whole export would no longer keep out the keys that were deleted in between.
A fix needs each export to list its log's eras, which neither a snapshot nor an archive gives today. Nothing can add them to an old export.

Until then, change `historyId` in the first line of an export from before the return, so that it is treated as a file from elsewhere.
