# A voter exits if its whole disk fails for a moment

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of consensus
- **Cases:** leads/voter-exits-if-its-whole-disk-fails-for-a-moment

## How it showed

After six seconds of EIO on the volume with both its data and `node.json`, a voter had exited with 1.

## Cause

Each reopening reads `node.json` and the local S3 key again, outside the code that retries.

## Fix

Both are retried every two seconds. A node that cannot read them at its first start still exits. Keeping the last configuration was rejected, since the voter writes its list of voters to that file.

## Cost

A running node whose `node.json` has become invalid logs that at each reopening, and no longer exits.

## Tests

`ReopeningTest`.
