# The connector cannot list a path while it turns into a directory

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/tools/connector-cannot-list-a-path-that-always-existed

## How it showed

Each file `t/N` was renamed to `t/N/part-0` in one step, while listeners were paused for a few milliseconds. `listStatus` of `t/N` threw `FileNotFoundException` in 1,996 of 37,438 calls,
and in 1,969 of 28,807. Plain S3A did so in none of 7,491.

## Cause

`FileTree.list` joins an empty listing from before the rename with a stat from after it. [The fix for `exists`](connector-misses-a-changing-path.md) did not reach it.
By reading, `listFiles` and `listLocatedStatus` share the fault, and `FileTree.summary` misses the opposite change.

## Fix

A path is missing only if one log index shows neither its file nor its directory. `View.status` decides that for every call. If its two reads find nothing at different indexes,
it reads one page of the names that begin with the key, which shows both. If over 32 names sort between the two, as `a-1` does between `a` and `a/`, it uses a snapshot.
Listings and summaries start again if the path changes its kind under them.

The first fix only listed again, as S3A does. That left `getContentSummary` and `exists` missing the opposite change. A snapshot for every missing path was not built, since a node has few of them.

## Test and cost

`ConnectorFaultTest` puts the rename between each two reads, and also renames back and forth beside all four calls. `ViewTest` lost its test of the first fix's helper, which is gone.
Under writes, a missing path often takes a third read. Listing a missing path takes three or four, and a directory's summary one more than it did.
