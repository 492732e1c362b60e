# SQLite's log grows, or is rewritten in turns, beside long readers

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview's checkpoints
- **Cases:** two-mirrors-rewrite-the-log-in-turns, polling-reader-grows-the-log-without-bound, sigterm-soon-after-start-leaves-the-log

## How it showed

With a log of 450 MiB on a slow disk, two mirrors rewrote it in turns, and the totals moved every 8 to 18 s. A reader that rested one second in nine let the log pass 600 MiB. SIGTERM just after a start left 38 MB in it. All are new in 0.3.0.

## Cause

SQLITE_BUSY drops the connection, and each new one runs `WalRepair` under the write lock. A checkpoint that missed is tried again only when the log is a quarter larger. A stop interrupts the repair.

## Fix

- A writer rolls back and keeps its connection after SQLITE_BUSY, an error in a statement, or a refusal of Ledgerview's own. Any other failure of SQLite still costs the connection, and so a repair.
- Between the checkpoints that wait for readers, the writer tries without waiting, for at most a tenth of its time.
- The repair uses a file that no interruption closes. A mirror that is stopped before its first transaction, as while the cluster is down, opens the database to empty its log.

## Tests

`WalCheckpointerTest.aLogIsCopiedOnceItsReaderHasGoneThoughItGrowsNoMore`, and in `WriterConnectionTest` the two on failures and the two on stops.
The polling reader's log now stays at 125 MiB, and two mirrors write 4 MiB in 45 s where they wrote over 2 GiB. The cases with a disk that really fails its syncs still hold.

## Cost

While a reader keeps the log above 64 MB, up to a tenth of the writer's time goes into tries. Each start of a mirror still writes the log that it finds once more.
