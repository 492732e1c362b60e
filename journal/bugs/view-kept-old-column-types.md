# A view was rebuilt into columns of another type

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview and bills, and of leads
- **Cases:** ledger/custom-view-column-type-stores-hex, leads/sqlite-view-keeps-number-column-for-text

## How it showed

After `Column.text` became `Column.anyText`, PostgreSQL held keys as hex digits. After `number` became `text`, SQLite merged `007` with `7`.

## Cause

The mirror compared only the columns' names with those of the stored table.

## Fix

`RowTable.misfit` compares types and the key too. The mirror leaves such a view at its old index, and `status` says that it needs a new name. Changing the table in place
was rejected, since users' own SQL views and indexes depend on its types. Rows that 0.2.0 stored wrongly fail their checksum, and are withdrawn.

## Tests

`DefinitionTest.anotherTypeOrKeyUnderTheSameNameIsRefusedAndStatusSaysSo`.

## Cost

On PostgreSQL, going from `Column.text` to `Column.anyText` takes a new name, or removing the view first.
