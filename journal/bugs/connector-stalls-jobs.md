# The connector stalls jobs that S3A could serve

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of engines
- **Cases:** engines/restore-fails-running-jobs, engines/dropped-iterators-use-up-snapshots

## How it showed

- After a restore under a new authority, a running job's call waited out `retry.time`, and failed.
- With one voter and no listener, so did the call after 64 dropped iterators.

## Cause

- `Routing.route` waits for `WRONG_CLUSTER`, but the handshake fails first.
- `Scan.pin` frees a dropped iterator's snapshot only at a garbage collection.
