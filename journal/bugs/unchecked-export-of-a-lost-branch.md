# An export of a lost branch is trusted where no log can check it

- **Kind:** lost data
- **State:** fixed
- **Found by:** model-run review of [the fix for exports that can be checked](import-trusts-indexes-of-a-lost-branch.md)
- **Cases:** testing/cases/operator/exports-of-two-branches-are-ordered-by-index

## How it showed

A cluster was exported before and after its voter went back to an old disk. An import of both files into a new cluster counted the lost writes as superseded, and exited with 0.

## Cause

Only the cluster's own log can check an export's hash. Two exports of one history are otherwise ordered by index: in another cluster, in `load`, and once the log has been trimmed past them.
An export of 0.4.0 or earlier has no hash, so its own cluster trusts it too, and it can bring back a key that the new branch deleted at a lower index.

## Fix

Each new leader [skips some versions](versions-repeat-after-old-disks.md), and every version of a lost branch lies in such a gap. Leaders now log their gaps in a setting, `SkippedVersions`.
An export's first line has that list and its objects' newest version. One export outdates another only if it lists the other's last leader, and that leader had reached the other's newest version. Otherwise the two count as files of different clusters.

Two other ways were not built:

- Ordering no unchecked exports. Nearly all such pairs are of one branch, and a later whole export would no longer keep out the keys that were deleted in between.
- Listing the log's eras. An archive keeps none, and its export must equal a live one. Settings reach both, even through a node of 0.4.0.

## Tests

`SkippedVersionsTest` compares all pairs of copies from a log that goes back at random. `OldDisksTest.anExportOfWhatWasLostIsFromElsewhere` reads both files without a cluster.

## Cost

Up to 4 KB in each leader's first entry, and in each export. The list holds over 100 leaders, and a command with two exports that are further apart is refused.

## What remained in 0.5.0

An export has no list if 0.4.0 or a tenant made it, or below format level 3, and a leader of 0.4.0 adds nothing to the list. Such exports are ordered by index, since nothing in them shows their branch.
`SkippedVersionsTest.aCopyWithoutGapsIsNotTakenForAnAncestor` was expected to fail. Change `historyId` in the first line of one from before the return, so that it is treated as a file from elsewhere.

## The fix in 0.6.0

A command takes one export of each cluster, so no index orders two, and `SkippedVersions` is gone. In its own cluster an export adds keys only if [the bucket's tombstones cover it](../import-admission.md), whatever its branch. `ImportOrderTest.twoExportsOfOneClusterAreRefused` and `OldDisksTest.anExportOfWhatWasLostIsFromElsewhere` are the tests.
