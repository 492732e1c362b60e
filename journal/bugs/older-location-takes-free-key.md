# Of two rows of one object, `import` stores the older location

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of import and export
- **Cases:** import5/older-location-takes-free-key

## How it showed

A file had two rows of one object, a day apart and with two locations. The free key got the older location, and the newer row was reported as unsettled. With the newer row first, 0.2.0 stored the newer location.

## Cause

No row may move a stored object, and `Settlement` held the same rule for an object that an earlier row had only just brought.

## Fix

`Settlement` remembers which row gave the winner's location. A row that is provably newer than that one replaces it. The stored object is still never moved.
Comparing with the winner's time would not do, since a row without a location can have advanced it.

## Tests

`ImportOrderTest.ofTwoRowsOfOneObjectTheNewerGivesItsLocation`.

## Cost

None.
