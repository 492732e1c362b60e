# One `voter add` takes effect twice

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of cut links to the tools
- **Cases:** tools/cut-off-voter-add-undoes-later-removal

## How it showed

The tool's link was cut after its request. The voter was promoted, and then removed from elsewhere. When the link returned, the dead voter was a member again.

## Cause

`AdminChange.run` asks again every 2 s, and cannot tell a change that never happened from one that was undone.

## Fix

None has been tried. Send the index of the membership that the first request saw. By the code, a cut-off `voter remove` has the same fault.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
