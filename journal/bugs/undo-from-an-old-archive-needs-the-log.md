# Undoing deletes that 0.4.0 archived needs the cluster's log

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to the operator's tools
- **Cases:** testing/cases/operator/undo-from-an-old-archive-needs-the-log

## How it showed

Keys were deleted under 0.4.0. Everything was then upgraded, and the deletes left the log. The runbook's import stored nothing, and exited with 4. Release 0.4.0 finishes that undo.
The message blames the time since the export, but a new export does not help.

## Cause

It is a cost of [an unreleased fix](undo-beside-an-old-node-revives-keys.md). Entries from a node of 0.4.0 may hide a second delete of a key, so `LoggedDeletes` must read them again from the cluster.

## Fix

A leader of 0.4.0 logs no deletes of absent keys, so its entries hide none. A newer leader now adds a setting to the first entry that has one, and nodes of 0.4.0 pass that on to archives.
`export --deleted` doubts only the entries from there on.

Going on without the log in every case was rejected, since it could bring back a key silently. So an undo still needs the log if a node of 0.4.0 served the archiver after a newer leader had logged such a delete.

## Cost

One setting, written once.

## Test

`UndoFromAnOldArchiveTest.anArchiveOfAnOldLeaderNeedsNoLogFromBeforeItsEnd`.
