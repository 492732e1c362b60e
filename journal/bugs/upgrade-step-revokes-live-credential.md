# The changelog's upgrade step revoked a live credential

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** upgrade-step-revokes-live-credential

## How it showed

The step said to revoke an already revoked name again. If that name had been added again, the live credential went. With `listener`, every listener was shut out.

## Cause

`revoke` takes a name, and only it sends the list.

## Fix

The step adds a new name and revokes that.

## Tests

None, since only the changelog was wrong.

## Cost

One more revoked id.
