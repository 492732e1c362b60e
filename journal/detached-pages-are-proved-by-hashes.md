# A mirror proves a detached page by its hashes

## The problem

A node proves its kept log by eras, and voters that are cloned with their memory share those. A mirror that was behind read such a log like any other, and [billed the clone's changes](bugs/lost-branch-fills-a-gap.md).

The hole was wider than its entry said. The tests' model of a node still refused a cursor without a hash, as 0.5.0 does. With today's rule in the model, 4 of the 17 stories of `DetachedLogTest` failed: the meter's search for the log's start found the kept log, and summed it.
A replay also read unchecked from the gap's end to the end of that period.

## The options

Nothing here was timed.

| Option | Verdict |
|---|---|
| A node serves only what leads to its own log | A kept log never does, so every last copy would be withheld |
| The state keeps a hash every N entries | It grows without end, needs level 4, and proves nothing after the last such hash |
| The mirror refuses marked pages, and lets the gap's replay prove them | Every view would be rebuilt from a scan whenever a client picked that node. The search and the replay would still need checks of their own |
| The node marks the reply, and `SourceReader` follows the hashes before it hands a page out | Chosen. It covers the views, the meter, the search and the replay in one place |

`DetachedPages` reads on from a marked page until a node's present log accepts the hash, or it meets a position that the mirror knows. It gives a page only up to that position. Otherwise the reader gets `CursorCompacted`, as if the entries were gone.
It remembers one hash a page, so a reader walks a kept log once. The mark is in the reply and not in the page, so other reads parse nothing more.

A wrong guess was that the gap's end is the only position needed. The gap's last period goes on after it, and so would have stayed incomplete once the other logs had moved on. A gap now also stores the entry that closed that period, after the bytes that 0.5.0 reads.

## Cost

- Each view and the meter read a kept log twice, and no longer share its pages. Its oldest entries may be trimmed during the first reading.
- A sound kept log that ends before every other log begins is no longer billed, unless an archive took it. Those periods are marked incomplete.

## What no reader can tell

Take a kept log that ends at index 90, when every other log begins after 100. Nobody holds a hash between the fork and 90. Had the other copy of the voters survived with the same later state, the eras would be the same, and the kept log would be the true one.
Comparing totals does not refute that, since the unknown entries 91 to 100 can make up any difference.
So a reader can only take all such logs or none. A mirror takes none, since it can mark a period. The archiver first took all, since they are the last copy, and [now takes none either](archiver-proves-kept-logs.md).
