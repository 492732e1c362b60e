# A migration drops a user's view

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of upgrades

## How it showed

A user's own view named `owner_usage_periods` was gone after the upgrade from 0.3.0.

## Cause

The migration drops that name first, since a dump that is put back can leave Ledgerview's own view behind.

## Fix

It drops the view only if that reads `ledgerview_period_owners`. Otherwise the mirror stops with nothing changed, and asks for a rename.

## Test

`DatabaseFaultsTest.aMigrationKeepsAUsersViewWhoseNameItNeeds`.
