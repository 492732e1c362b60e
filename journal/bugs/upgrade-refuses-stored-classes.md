# `upgrade` can leave a stored storage class unknown

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of upgrades
- **Cases:** security/upgrade-refuses-stored-storage-classes

## How it showed

After `upgrade`, a put of a class that stored objects have was refused.

## Cause

`KnownClasses.with` counts surveyed classes against its limit, and drops the rest in silence.

## Fix

None has been tried. Exempt stored classes from the limit.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
