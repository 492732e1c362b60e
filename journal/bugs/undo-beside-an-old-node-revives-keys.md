# Undoing a mass delete beside a node of 0.4.0 brings back deleted keys

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/undo-beside-an-old-listener-revives-a-deleted-key

## How it showed

The voter and the commands had been upgraded, and the listener had not. A client deleted one lost key before the export, and one after it. The import brought both back, and exited with 0.

## Cause

A node of 0.4.0 shows no [deletes of absent keys](undo-forgets-buckets-and-later-deletes.md), and neither `LoggedDeletes` nor the archiver can tell its pages from those that had none.

## What remains

No fix has been tried. The import could leave free keys unsettled while a node runs 0.4.0. An archive lacks these deletes for good, so it would have to record which stretches came from such a node.
