# Undoing a mass delete beside a node of 0.4.0 brings back deleted keys

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/undo-beside-an-old-listener-revives-a-deleted-key

## How it showed

The voter and the commands had been upgraded, and the listener had not. A client deleted one lost key before the export, and one after it. The import brought both back, and exited with 0.

## Cause

A node of 0.4.0 shows no [deletes of absent keys](undo-forgets-buckets-and-later-deletes.md), and neither `LoggedDeletes` nor the archiver can tell its pages from those that had none.

## Fix

A stream without such deletes proves nothing unless its node says that it shows them. A node now marks each page, and each full entry, which is what an archive keeps.

- **The import** leaves free keys unsettled once it meets an unmarked page at format level 3, and says to upgrade that node.
- **`export --deleted`** writes `deletesKnownThrough` in its first line if an entry that could hide such a delete is unmarked. The import reads those deletes from the cluster's log, which has them whoever served the archiver.

So after the listener's upgrade, the same file brings back the right keys with no flag.

The first plan was to find the deletes among the `other_rows` of 0.4.0's full entries. They are not there, since tombstones are no part of the data.
Refusing the export was rejected, because no archive of 0.4.0 could then undo anything. A leader of 0.4.0 logs no such delete, so nothing can recover those.

## Cost

Two bytes in each page and each archived entry. The cluster's own exports take no free key while a node of 0.4.0 serves the changes.
An undo from entries that such a node gave needs the log to go back to them, or else `--revive`. With `--by`, a key that the same credential deleted twice in them is unsettled.

## Test

The test went in 0.6.0, which [refuses the node that it needed](../only-the-previous-release.md).
