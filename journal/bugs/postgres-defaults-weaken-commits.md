# Ledgerview inherited PostgreSQL's `synchronous_commit` and time-outs

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-run review of assumptions about dependencies
- **Cases:** none

## How it showed

It was found by reading. If a role or database had `synchronous_commit = off`, a period could be billed and then vanish in a crash of the server.
A default `statement_timeout` ended a long check of a view each time that it was tried.

## Cause

`PostgresLink` sets what it depends on in each transaction, and these were missing from its list.

## Fix

Each transaction sets `synchronous_commit` to `on`, unless it is the stricter `remote_apply`. It turns off `statement_timeout`, and `transaction_timeout` where the server has it.
A reader also turns off `lock_timeout`.

## Tests

`PostgresTest.commitsAreDurableWhateverTheDefault` reads the setting in a trigger at each commit. No test crashes the server.
`aDefaultStatementTimeoutEndsNoStatementOfAWriterOrReader` covers the time-out.

## Cost

On such a database each commit now waits for the disk, and for any synchronous standby.

## What remains

No client can make a server with `fsync = off` keep a commit, so a mirror that measures billing periods now refuses one. See `DatabaseFaultsTest.noPeriodIsClosedInADatabaseThatDoesNotSync`.
