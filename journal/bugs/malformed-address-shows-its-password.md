# A malformed database address shows its password

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of security

## How it showed

`ledgerview status` printed `jdbc:postgresql://HOST/NAME;password=...` and `host=... password=...` whole.

## Cause

The first passed for a database's name, and the second for an SQLite file's path.

## Fix

An address is refused, without being quoted, if it has a password anywhere but in an option of its own. So is a file's path with `password=` in it.

## Test

`DialectsTest`.
