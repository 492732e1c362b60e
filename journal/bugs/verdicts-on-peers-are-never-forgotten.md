# A peer that keeps changing its id grows a node's heap

- **Kind:** security
- **State:** fixed
- **Found by:** a model-run review of the features of 0.4.0
- **Cases:** none

## How it showed

By reading. It takes a listener's credential, and a program that names no release and picks a new id for each connection.

## Cause

`UnnamedReleases` kept a verdict for every id that it had called back.

## Fix

It keeps at most 1,024. A peer that has been forgotten is called back again.

## Test

The test went in 0.6.0, which [refuses the node that it needed](../only-the-previous-release.md).
