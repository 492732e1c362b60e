# Two mirrors rebuild a corrupt view without end

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of corrupt pages
- **Cases:** restore5/two-mirrors-rebuild-corrupt-view-without-end

## How it showed

With a corrupt page in PostgreSQL, two mirrors and long transactions of readers, the view was withdrawn and rebuilt about once a second, and its index fell. No release had the endless rebuild.

## Cause

Only the mirror that met the page knew that the table must be truncated. The other built and published, and the first withdrew that and began its wait for older snapshots anew.
A withdrawn view's index did not bind its replacement.

## Fix

The catalog holds the need to truncate, as `damaged = 2`. No mirror builds until one of them has truncated. A withdrawn generation stays in the catalog until its replacement has reached its index.
Since that index may be what is damaged, it counts only up to the generation's `source_index`.

## Tests

`CorruptPagesTest.noOtherMirrorBuildsUntilTheTableIsTruncated` and `aBuildFromReplicasThatLagDoesNotLowerTheIndex`.

## Cost

One more small query at each reload on PostgreSQL.
