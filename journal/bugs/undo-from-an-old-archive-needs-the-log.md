# Undoing deletes that 0.4.0 archived needs the cluster's log

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of the fixes to the operator's tools
- **Cases:** testing/cases/operator/undo-from-an-old-archive-needs-the-log

## How it showed

Keys were deleted under 0.4.0. Everything was then upgraded, and the deletes left the log. The runbook's import stored nothing, and exited with 4. Release 0.4.0 finishes that undo.
The message blames the time since the export, but a new export does not help.

## Cause

It is a cost of [an unreleased fix](undo-beside-an-old-node-revives-keys.md). Entries from a node of 0.4.0 may hide a second delete of a key, so `LoggedDeletes` must read them again from the cluster.

## What remains

No fix has been tried. Going on without the log could bring back such a key silently, which is worse. `--revive` finishes the undo, but also ignores deletes since the export, so stop the bucket's writers and export again first.
A leader of 0.4.0 logs no such deletes, so for its entries the refusal protects nothing. An archive does not say which release led.
