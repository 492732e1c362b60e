# A listener in its first copy named no history

- **Kind:** hang
- **State:** fixed
- **Found by:** independent model-run testing of the core

## How it showed

A restore was redone while a listener was still copying the first one, and that listener was left running.

- It told a new, empty listener where to restart its log. That one spooled the old history's entries, although its settings named the new one, and never served.
- With several seeds, it held a place at every new voter, and dropped all that they sent. With no other place free, new listeners found no parent.

## Cause

A listener named its history only from its store, or from a membership entry in its log. A first spool usually has neither, so other nodes took it for a blank one.

## Fix

- It names the history of the membership that [its spool has been told](../kept-segments-prove-themselves.md), which outlasts a restart. Until the first entries come, it names that of the node which gave it the restart point. No format changes, and earlier releases heed the name.
- A listener that keeps to a history takes no restart point from a node that names none. That guards it from copying listeners of earlier releases.
- A listener that drops an offer of another history gives the place back. This covers one whose log is still empty.

Naming the configured history in every message was rejected. A blank listener could take up a mistyped id from it.

## Cost

A half-copied listener of a replaced history now needs an empty folder, like any other. A listener that keeps to a history, and reaches only a copying listener of an earlier release, waits until that has finished.

## What remains

A copying listener of release 0.6.0 or earlier can still hold places at another history's voters.

## Tests

`FirstCopyHistoryTest` and `HistoryFenceTest`.
