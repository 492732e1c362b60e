# A lost catalog changes the prefix depth

- **Kind:** other
- **State:** narrowed
- **Found by:** independent model-run testing of the repair of corrupt pages
- **Cases:** testing/cases/evidence/lost-catalog-changes-the-prefix-depth

## How it showed

After the repair of a corrupt catalog, a mirror without `--prefix-depth` built `prefix_usage` at depth 1, so queries for depth 2 found nothing. If SQLite had lost the view's rows too, it was never built again. No release has this bug.

## Cause

Only the catalog holds the definition. Its stand-in row has an empty one, with which the repair started a build that no mirror could parse.

## Fix

No build starts from a stand-in, in `adopt` either. A mirror without the option takes the greatest depth in the newest rows.
Having the repair store that depth was rejected on paper: a running mirror with a greater one would take it for a redefinition, and leave the view alone.

## Tests

`CorruptFileTest.theStoredDepthOutlivesTheCatalog` and `aViewThatLostItsRowsWithTheCatalogIsBuiltAgain`.

## Cost

One query before the view's first build.

## What remains

The depth comes out lower if no key was that deep, or if the rows are lost too. `view_progress` shows the definition, and the rows are right for it. An exact fix needs a second copy of the definition, which was not tried. `andKeepsItsDepth` is expected to fail.
