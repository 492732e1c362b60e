# `rm -r` answers from a listing

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/disks/recursive-rm-misses-an-earlier-put

## How it showed

While both followers' disks hung, a put of `job/part-0` got 504. `rm -r data/job` then said that there was nothing under that folder, and exited with 0.
The disks recovered, and the put took effect. It showed in 2 of 2 runs. `rm` of the key waited, and removed it.

## Cause

`FolderBatches.run` writes only for the keys that it lists, and a listing misses a put that has yet to commit. [`rm` of one key](rm-answers-from-a-stat.md) had the same fault. By reading, `mv -r` has it too.

## Fix

`rm -r`, `mv -r` and `cp -r` first send a delete with an impossible version. It changes nothing, and its refusal commits after every earlier write.

## Test and cost

`WritingTest.aCommandOnAnEmptyFolderIsStillOrderedAfterEarlierWrites`. Each command takes one more write, and needs a leader and the right to write even for an empty folder.
