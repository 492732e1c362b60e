# A view that is slower than the log never catches up

- **Kind:** crash or hang
- **State:** open
- **Found by:** a model-run reading of the journal and the manual's caveats
- **Cases:** none

## How it showed

If the log is shorter than a view's lag, the view is rebuilt again and again. The inventory's build never ends once its table outgrows PostgreSQL's memory, at an estimated 100 million objects.

## Cause

A build must apply every change while it loads, and the log is kept by size and not by time.

## Fix

None has been tried. Load in bulk and apply the changes afterwards, and keep the log for a least time.

## Tests

`ViewsTest.aBuildEndsThoughTheLogMovesFasterThanItsRowsAreWritten`, which is expected to fail.
