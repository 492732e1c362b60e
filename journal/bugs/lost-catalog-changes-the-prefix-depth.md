# A lost catalog changes the prefix depth

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the repair of corrupt pages
- **Cases:** testing/cases/evidence/lost-catalog-changes-the-prefix-depth

## How it showed

After the repair of a corrupt catalog, a mirror without `--prefix-depth` built `prefix_usage` at depth 1, so queries for depth 2 found nothing. If SQLite had lost the view's rows too, it was never built again. No release has this bug.

## Cause

Only the catalog held the definition. Its stand-in row has an empty one, with which the repair started a build that no mirror could parse.

## Fix

No build starts from a stand-in, in `adopt` either. `ledgerview_definitions` has a copy of each view's newest definition, under the name `NAME (newest)`, which earlier releases ignore.
Each build writes it, and each load puts it back if it is missing or differs. A mirror without the option takes its depth from there.

If the copy is lost together with the catalog, the mirror takes the greatest depth in the newest rows. That was the whole of the first fix, and gave too low a depth if no key was that deep, or if the rows were lost too.
Having the repair store a depth was rejected on paper: a running mirror with a greater one would take it for a redefinition, and leave the view alone.

## Tests

In `CorruptFileTest`: `andKeepsItsDepth`, which failed before the copy, `theStoredDepthOutlivesTheCatalog`, `withoutTheDefinitionsCopyTheRowsTellTheDepth` and `aViewThatLostItsRowsWithTheCatalogIsBuiltAgain`.

## Cost

One more query in each load of a view that has settings.
