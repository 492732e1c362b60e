# The example store failed a stale read of a replaced object

- **Kind:** other
- **State:** fixed
- **Found by:** model-run reading of the example store

## How it showed

On a session with bounded-stale reads, `ObjectStore.get` threw `NoSuchFileException` for an object that had just been replaced. It was shown with a mock node only.

## Cause

After it missed a blob, `get` read the record again. That read could be as stale as the first, and an unchanged version passed for proof that the blob was lost.

## Fix

`get` first brings its session up to date. That costs one more read, and only after a blob was missed.

## Test

None now: the store no longer takes a session with stale reads.
