# HAProxy 3.3 cannot verify listeners

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of analytics jobs
- **Cases:** `engines/new-haproxy-cannot-verify-listeners`

## How it showed

On HAProxy 3.4.0, a job that called the proxy by address got 503.

## Cause

Since 3.3, HAProxy sends the `Host` header as SNI, and checks the certificate against that.

## Fix

Both files name the SNI.

## Cost

None.

## Tests

The case, which needs such a release. The finder passed it with this line for listeners. The final files ran only on 2.6.12.
