# `compare` excused a lost version by a write to another

Fixed before the release of 0.7.0. Found by independent model-run testing of the comparison of old versions.

**How it showed.** A key had five versions of 100 bytes, and had lost three before the inventory began. A client then deleted the newest by its id. `compare` said "1 changed since the inventory", and exited with 0.

**Cause.** It told a key's old versions apart by their size alone. So the three counted as one, and the version that the delete uncovered passed for them.

**Fix.** It also goes by the etag. A row without one still goes by its size.

**What it does not see.** A write to one of a key's delete markers still explains another, and so does a write to a version with the same bytes.

**Cost.** None that shows.

**Test.** `CompareTest.aWriteToAnotherVersionOfTheSameSizeExcusesNoLostOne`.
