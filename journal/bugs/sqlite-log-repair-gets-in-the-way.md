# SQLite's log grows, or is rewritten in turns, beside long readers

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of Ledgerview's checkpoints
- **Cases:** two-mirrors-rewrite-the-log-in-turns, polling-reader-grows-the-log-without-bound, sigterm-soon-after-start-leaves-the-log

## How it showed

With a log of 450 MiB on a slow disk, two mirrors rewrote it in turns, and the totals moved every 8 to 18 s. A reader that rested one second in nine let the log pass 600 MiB. SIGTERM just after a start left 38 MB in it. All are new in 0.3.0.

## Cause

SQLITE_BUSY drops the connection, and each new one runs `WalRepair` under the write lock. A checkpoint that missed is tried again only when the log is a quarter larger. A stop interrupts the repair.

## Fix

None has been tried. Keep the connection at SQLITE_BUSY, try checkpoints by time, and finish the repair before stopping.

## Tests

None yet. The cases are in `testing/cases/found`.
