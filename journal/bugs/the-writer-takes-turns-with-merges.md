# A listener fell behind the log with idle cores

**Found by** model-run measurements of 0.6.0, with random names and deletes of old keys.

**How it showed.** At 40,000 writes a second a listener grew stale and stopped serving, and reads failed. It used less than one core.

**Cause.** Once two write buffers were full, the thread that applies the log merged too, and took turns with the merging thread at one lock. A flush could not run beside a merge, and two cores had no helper.

**Fix.** Only background workers flush and merge, side by side, and the store's debt sets how many. See [the design](../following-the-log.md).

**Test.** `ThreadsAgainstRocksDbTest` checks that the writer never syncs, and `WorkersTest` that several runs are written at once.

**Cost.** A two-core listener with 224 MiB of heap or more may write two runs at once. A flush has its own pages for reading ahead, which take up to 0.6 MiB on the smallest listener.
