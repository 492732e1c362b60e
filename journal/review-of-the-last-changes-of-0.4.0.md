# A review of the last changes of 0.4.0

This review is model-labelled. Its writer wrote none of the changes. It looked for lost data, wrong answers and leaks between tenants.
The runs used `04fb7283`, as three voters and a listener with credentials, on four cores. The scripts are not kept.

## Found

| Bug | Kind | Found by |
|---|---|---|
| [A filtered watch's cursor passes the rest of its entry](bugs/filtered-watch-passes-rest-of-entry.md) | Wrong answer | Reading, and then real processes |
| [A watch's cursor means another place under another credential](bugs/watch-cursor-depends-on-credential.md) | Wrong answer | Reading, and then real processes |
| [A copy in the old format can be far larger than its estimate](bugs/old-format-copy-exceeds-estimate.md) | Disk use | [An earlier review's suspicion](review-of-the-speed-work.md#suspected-and-not-tried), tried on the store alone |

That review's other suspicion is true too, and costs only files. 100,000 keys with 450 slashes of their own each made 16 runs with a buffer of 64 MiB, and 241 with 4 MiB. Keys of that length without the slashes made one run.

## Read

| Change | What was asked of the code |
|---|---|
| A voter's lists behind deletes, `474e7589` | Can a count miss a write made during its scan? Can an old view jump over a cell that emptied later, or a new view over a cell that was refilled? Does any write to objects bypass the census? |
| The deciding thread, `c5b3b68d` | Can a cached bucket row outlive a change, or its pending change retire too early? Can a remembered session outlive its expiry or a change of owner? |
| Elections, `8ec37ee3` and `832c18b7` | Can the wait for listeners end early, or a report be forgotten without a new wait? Does 0.3.0 always name the history in its log? |
| `FirstGreetings`, in `bc162a2e` | Can a held connection wait for good, or be released before a second seed has had its time? |
| `WatchPosition`, `5e3eb79c` | Does a cursor mean the same place to every reader? |

Only the last question found a fault. The elections and the first greetings were read and not run. The rest of `bc162a2e` was read only in part.

## Run

| Run | What it did | Result |
|---|---|---|
| Voters' lists, 85 s | One writer made 634,034 puts, 446,770 deletes and 101,318 renames among 240,000 keys, in rising, falling and random order, with single puts into emptied ranges. Voters were killed four times. Nine readers compared each voter's pages with a model at the page's index, with prefixes, delimiters, globs and tokens | 37,406 pages and 807 summaries were all right, as were four final listings. Heap histograms showed cells on all voters, and jumping cursors on two |
| Races on buckets, 14 s | Two credentials created, filled, emptied and deleted twelve buckets, with 200 writes in flight and two changes of leader | The log's 10,510 creations, 10,500 deletions and 33,526 changes of objects were all legal. Its counts of puts, creations and deletions matched the acknowledgements |
| Tenants on the native port | Two tenants and an admin sent 60,000 stats and lists in bursts, mixed over nine buckets with neighbouring names, to the listener and a voter | 26,897 were rightly denied, and the others had only the named bucket's records |
| Tenants over HTTP/2 | 5,056 JSON and S3 requests with three keys shared one connection to each port, up to 60 at once. A tenth had another key's secret | Every status and every record was right |
| Tenants' other reads | Summaries, globs, splits, filtered and whole changes, scans, status and metrics. Tenants also used an admin's pins, ranges and continuation tokens, and opened pins at an admin's index | None showed another bucket |

A single listener does not route by key range, so a tenant's map of key ranges is still untried.
