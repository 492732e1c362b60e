# A failed reload breaks the proxy's reads

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of the fixes to the proxy
- **Cases:** failed-reload-breaks-every-read

## How it showed

A reload with `-sf` failed to bind a port. The old process resumed, but every HEAD and listing got 503. Under a master process (`-W`), the same failure did no harm in one run.

## Cause

The new process replaces both socket files before it fails, so the old one connects to dead files. Release 0.4.0 used no such files.
