# Ledgerview misjudges damage to its database

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of disk faults and the operator's tools
- **Cases:** disks/flipped-bit-passes-the-bills-checksum, leads/edited-view-goes-on-as-following, disks/one-failed-read-empties-a-view, testing/cases/operator/rebuild-after-a-zeroed-page-empties-the-view, testing/cases/operator/bad-sector-under-postgresql-stops-billing

## How it showed

- With bit 62 or 63 of an amount flipped, `bill` gave a wrong sum and exited with 0.
- After a stray `UPDATE`, SQL readers got 8 bytes for 1,001, while `status` said `following`.
- One failed read of the SQLite file withdrew a sound view.
- The rebuild after a zeroed PostgreSQL page left the view empty.
- One unreadable PostgreSQL block stalled billing.

## Cause

- `views.Checksum` sums modulo 2^62.
- Only `ChecksumAudit`'s timer makes the mirror look for damage.
- SQLite reports EIO as `SQLITE_CORRUPT`, and the audit believes the first failure.
- The index still points at the lost tuples, whose places the new generation reuses. So deleting the retired generation deletes the new rows.
- `PostgresDialect` does not count an I/O error (58030) as corruption.
