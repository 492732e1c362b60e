# A forged count of revocations keeps a reader on revoked seeds

- **Kind:** security
- **State:** open
- **Found by:** a model-run reading of the journal
- **Cases:** none

## How it showed

A reader with no `revoked.txt` had three revoked seeds and a valid one. A relay before the valid seed answered the question about its revocations with 0. Readers that began with two revoked seeds believed that a stored key was missing.
When the relay dropped the question, readers shook hands with the seed, and left the revoked ones.

## Cause

The count is [sent without TLS](../many-clients.md#hearing-every-seed), and a count that is no news spares the handshake.

## Why it is not fixed

Whoever can answer in a seed's place can also close its connections. The reader then [sees only revoked nodes, and cannot know](clients-believe-revoked-node.md#what-remains).
So neither a signed count nor a handshake with every seed would stop that party. Only waiting for every seed would, and then one dead seed would stop every new reader.

## Tests

`RevokedNodeTest.aReaderLeavesRevokedSeedsThoughTheValidOnesCountIsLost`. `aReaderLeavesRevokedSeedsThoughTheValidOnesCountIsWrong` is expected to fail. Both name a history in their seeds, since a reader with bare seeds greets them all, and then believes revoked ones only if the valid one is 100 ms late.
