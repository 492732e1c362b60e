# The independent cases on 0.6.0

The 331 model-written cases of earlier releases are kept outside this repository. Those about lost data and wrong answers, 185 in all, ran at `da1fa0ca`, and **no old bug came back.**
The machine's load average was between 15 and 400. Most cases ran once and without `--control`. Of the other 146, all 29 about security and 11 more ran and held, and 106 did not run.

## What the cases needed

`testing/cases/adapted.patch` has these changes. They were not run on the release where each case first showed, and nobody but their author has checked them.

- Set-ups send birth tokens, `objectModel` and administrative deadlines.
- Imports and undos begin a migration, and CSV files have etags. Several cases would otherwise pass without testing anything, since they accept a refusal and the import now refuses earlier.
- Buckets are marked over JSON. The command's proof refuses SeaweedFS, which would end each case of the proxy before its fault.
- `verify-proves-month-that-archive-doubts` gives the mirror and the archiver the voter's wrong clock. Restarting them onto that clock did not set the case up.
- `deposed-leader-confirms-removal-that-never-happens` also asks the added voter who leads. Without that it once found no leader.
- `one-refused-batch-stops-a-nodes-http-writes` is narrower. It leaves out its last step, which needs a node that serves below format level 3.

## Cases that did not simply hold

| Case | Result |
|---|---|
| `trust-disk-on-old-copy-loses-writes` | Shows, and is [an assumption](assumptions.md) |
| `archive-copy-breaks-when-files-expire` | Showed in three runs of five. The case has one base interval, 4 s, after the expiry, and spends it starting commands on crowded cores. In the one failure that was timed, the archiver kept the files for 4.2 s, and the copy took 11.8 s |
| `voter-lead-reports-a-handover-that-failed` | Three runs lost their leader, since the rig's Python proxy was saturated: it had 3,080 threads, and polls for each connection that was cut. We first blamed a late pause of the successor, wrongly. With a slower poll, all 25 tries held |
| `archiver-records-gap-while-listener-restarts`, `damaged-changes-cost-moments-after-next-base`, `pause-under-slow-leader-clock-is-logged-as-jump` | Their set-ups were too slow at the first run, and they held at the second |
| `example-sweep-deletes-blobs-it-did-not-name`, `example-store-reads-inline-objects-as-empty` | No longer apply, since they call the earlier example's classes. `ObjectStoreMishapsTest` checks both promises |
| `old-mirror-skips-parts-and-bills-stay-wrong` | No longer applies, since a mirror of 0.3.0 is refused |
