# `compare` passed a bucket that lacked its old versions

Fixed in 0.7.0. Found by independent model-run testing of the operator's tools.

**How it showed.** The inventory had 30 versions, and the bucket 10. `compare` said "10 the same", and exited with 0.

**Cause.** It dropped every row that was not the latest, and said nothing.

**Fix.** A second pass pairs each key's rows with its stored versions, by the import's own `VersionMatches`. A row with no version differs, and so does a version from before the inventory that has no row. A logged write since then to one of the key's versions of that size and etag explains it.
The tester suggested exit code 4 unless a flag is given. Then no versioned bucket could pass without the flag, so we compare them instead.

A bucket that keeps no versions still passes, and the command says how many rows it left out.

**Cost.** With versions, the files are read and sorted twice, and the versions are listed.

**What it does not see.** The history of a key that has no row at all and is hidden by a marker here, and a second difference among one key's markers, or its versions of one size and etag.

**Test.** `CompareTest.oldVersionsAreComparedTooAndOnlyALaterWriteExcusesOne`.
