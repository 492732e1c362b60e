# PostgreSQL's `quote_all_identifiers` stopped the mirror

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of PostgreSQL's settings
- **Cases:** none

## How it showed

The mirror refused the tables that it had just made, and built no view. No release had the bug.

## Cause

The check of a view's columns compares the names of types as the server prints them, and that setting quotes some.

## Fix

Each transaction turns the setting off for itself.

## Tests

`PostgresTest.theTablesAreRecognisedWhereAllIdentifiersAreQuoted`.

## Cost

None.
