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

## At 300 million keys

One voter and two-core listeners, each capped at 8.6 bytes a key, under 20,000 writes/s (`testing/bench/large.py`). The machine was shared, at a load of
15 to 170. The voter's rate limit was 96 MiB/s, a listener's 48, and `cp` ran at 657. Loading took 1,286 s.

| Fill | First byte | Download | Conversion | Ready | Store: source; copy; most on disk, with the log |
|---|---|---|---|---|---|
| From the voter; listener and voter killed in the download, and the listener in the conversion | 3.9 s | 219 s | 170 s | 423 s | 18.2; 14.3; 18.7 GiB |
| From the voter, with no kill, on a busier machine | 5.4 s | 233 s | about 290 s with the spool | 525 s | 19.0; 15.9; 19.7 GiB |
| From a listener; each side killed once | 11.6 s | | | 367 s | 14.3; 14.6; 15.2 GiB |

Every kill resumed where it had been, and deleting tables on the way held the room to one copy. The first byte's time includes the JVM's start, and the
source's flush, which took 6 s on a busy listener. A listener's checkpoint need not flush if its last flush already joins the spool; [we left that](small-listeners.md#a-copys-first-byte).
The goal of 1.3× needs the conversion to overlap the download, which means fetching tables in key order.

| Reads/s | p99 of each run, in ms | CPU a read, applying included | Disk pages a read |
|---|---|---|---|
| 15,000 | 10.7 | 72 µs | 0.79 |
| 30,000 | 200, 22, 1,147, 123, 655 | 46 to 64 µs | 0.71 to 0.75 |
| 60,000 | 1,393 with 481 failed; 909 | 31 to 32 µs | 0.66 |
| 100,000 | 72,000 a second were served | 27 µs | 0.61 |

So a further read costs about 17 µs, and about 0.8 of a core goes to applying, merging and compiling. At 30,000 most seconds have a p99 of 9 to 20 ms once
the code is compiled. The run's p99 comes from a few seconds, chiefly around the one in thirty at which the rate doubles, when the compiler
still took half a core 40 s after the start. A disk read took 0.4 to 1.2 ms, against 43 µs measured earlier on an idle machine. [Later runs](small-listeners.md) traced it.

While the only listener restarted, the capped voter could not stand in at 10,000 reads/s. In two of three restarts, 68,000 and 144,000 reads failed, and write
p99 passed 500 ms. The run with no failure was on an earlier build, and the difference is not traced.

Ledgerview built its three totals from a listener in 447 s, or 670,000 rows/s.
