# Python's `connect` skips the protection against forks

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the clients, by reading
- **Cases:** none

## How it showed

It was not seen in a run. A child of a job that had called `connect()`, or read `fs.s3`, could close its parent's connections.

## Cause

s3fs binds `connect` to its own `set_session`, and not to ours.

## The fix

The package binds it again.

## The test

`test_connect_protects_its_connections_from_forks`.

## The cost

None.
