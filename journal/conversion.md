# Filling a listener from a voter

## The problem

Listeners have a store of their own, and voters keep RocksDB. So the first listener cannot use a voter's files as they are, and nor
can a listener of 0.1.0 use its own. At two billion keys either takes many minutes, which is longer than the log lasts.

## Options

| | Voter's work | New protocol | Room on the listener |
|---|---|---|---|
| The voter streams rows, and the listener writes runs. This was the plan | Iterates every row, at about 2 million a CPU-second, beside its writes | Row chunks, positions to resume from, and manifests that grow while they are passed on | One copy |
| The voter converts, and sends runs | The same, and a second copy on its disk | Manifests that grow | One copy |
| **The listener copies the voter's files, and converts them** | Reads files, as today | None | One copy, if tables are deleted on the way |

We built only the third, and chose on these grounds and not by measurement. It costs a voter nothing new, it works from voters of 0.1.0,
and a crowd passes the files on by the protocol that already exists. The upgrade of a folder is then the same thing with the download left out:
the old store is moved aside, an empty one takes its place, and the node finds an unfinished conversion, as it would after a crash.

Its costs: the conversion starts only when the download ends, and every listener of a crowd converts for itself.

## Deleting the source on the way

`deleteFilesInRanges` drops the tables that lie wholly in a range. That can bring back an overwritten row, but only inside the range,
and a range is dropped only up to the last key of a durable run. The keys at which the ranges meet, and the store's position, are
written down first, since they cannot be read from a store that is partly gone. An open iterator keeps its tables, so each run gets a
new one. Tables of level 0, and those that straddle two ranges, stay until the end.

The downloaded files are hard links to the same tables, so passing them on would keep the whole second copy. They are kept only for
receivers that have begun, and for 5 s after the last request.

## Wrong guesses

- Converting while the folder is opened, before the replica starts, is simplest. But the log would move on meanwhile, and the converted
  store would be thrown away for a fresh copy. So an unfinished conversion counts as "needs a checkpoint", which makes the node spool.
- Advancing the pointer before converting would free the old store early. But the node would then have no store, while its read gate
  might still be open. The old store stays until the switch.
