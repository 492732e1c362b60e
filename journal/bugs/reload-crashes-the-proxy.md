# A reload crashes the proxy

- **Kind:** crash
- **State:** fixed
- **Found by:** independent model-run testing of analytics jobs
- **Cases:** `engines/reload-crashes-the-proxy`

## How it showed

With `-sf`, the old HAProxy 2.6.12 died of SIGSEGV, and an upload failed.

## Cause

That release crashes when it pauses an abstract socket.

## Fix

The proxy's own sockets are files. Advising `-W` would have left the plain command broken.

## Cost

The proxy needs a folder to write to, and cannot use `chroot`.

## Tests

The case.
