# A field is lost around the upgrade from 0.1.0

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of upgrades
- **Cases:** leads/old-listener-lists-records-as-whole, security/put-after-upgrade-loses-content-type

## How it showed

A record listed by a listener of 0.1.0 and put back lost its location. A put just after `upgrade` lost its content type.

## Cause

Nodes of 0.1.0 mark no record as partial. `S3Writes.record` went by the level that its own node had applied, which may be a moment old.

## Fix

The client marks every record that a node of 0.1.0 lists, or scans without full records (`UnmarkedPages`). Before an S3 put drops its type, the node makes a default read, and looks at the level again.
Asking the leader instead would not do: one that has just been elected may not have applied the level either.

## Tests

`OldNodePagesTest`, and `S3WriteTest.aNodeThatHasYetToApplyTheUpgradeKeepsAPutsContentType`.

## Cost

While a node of 0.1.0 answers, a program that wants whole records stats every key that it lists. At format level 1, an S3 put with a type waits for one read check.

## What remains

The Java client of 0.2.0, and JSON callers of a node of 0.1.0, still get unmarked records.
