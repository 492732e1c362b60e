# A failed reload breaks the proxy's reads

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to the proxy
- **Cases:** failed-reload-breaks-every-read

## How it showed

A reload with `-sf` failed to bind a port. The old process resumed, but every HEAD and listing got 503. Under a master process (`-W`), the same failure did no harm in one run.

## Cause

The new process replaces both socket files before it fails, so the old one connects to dead files. Release 0.4.0 used no such files.

## Fix

The proxy checks its own socket file twice a second. While it is dead, reads go straight to Quarry, so answers stay right and only listeners' help is lost. The manual starts a master process, whose reloads keep the sockets.

Advice alone would have left `-sf` broken. Loopback ports in place of files were rejected, since two proxies could share one port unnoticed.

## Test and cost

`ProxyTest.afterAFailedReloadTheStoreAnswers`. For up to a second after the failure, a read that needs a new connection still gets 503.
