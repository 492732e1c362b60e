# A client kept the term of an earlier history

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** a model-run reading of the Java client
- **Cases:** none

## How it showed

Among scripted nodes only. A client had heard a high term from before the voters were restored, itself or from a listener that was left over. Once that term's leader was down, it found no other.
Its writes ended as unavailable, though the cluster had a leader.

## Cause

`Discovery` believed the highest term for ever, and terms start again in a new history.

## Fix

A directory names its history. Once most of the known voters have answered from another, the client drops its term, and ignores the earlier history's directories.

Letting the term expire was dropped on paper: during an outage it would send writes to any old copy that calls itself the leader.

## Tests

`RestoredClusterTest`.

## Cost

`Directory` gains a field that older releases ignore. The fix needs 0.3.0 on the nodes, and a history id, which format level 1 lacks.
