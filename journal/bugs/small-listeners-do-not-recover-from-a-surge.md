# Small or cold listeners recover slowly from a surge

- **Kind:** crash or hang
- **State:** open
- **Found by:** a model-run reading of the journal and the manual's caveats
- **Cases:** none

## How it showed

After a surge, reads failed for 5 s more. Restarting all listeners under load failed about a million reads, and slowed writes to a p99 of 514 ms. One later run recovered.

## Cause

Reads starve the merges, a cold listener takes its whole share at once, and voters take the reads that are left.

## Fix

None has been tried. Refuse reads while merges are behind, and stray reads on a voter while writes suffer.

## Tests

None yet.
