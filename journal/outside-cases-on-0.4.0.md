# The independent cases on 0.4.0

The 157 model-written cases, which are kept outside this repository, ran once at `46753e73`. That commit has the bug fixes, the batched read path, the new run format and the new fills, but not the later work on routing, overload or small clients.
150 held in that run. The five newest also held with `--control`, which was not run for the rest.

| The other seven | Result |
|---|---|
| `trust-disk-on-old-copy-loses-writes` | Still shows. It has no listener that could contradict the operator, so it is now [an assumption](assumptions.md) |
| `crash-looping-mirror-raises-no-alert` | It needs 420 s, and we had allowed each case 300. It held with the usual limit |
| `conversion-without-progress-file-loses-keys` | Did not set up, since the listener no longer converted as the case expects. It held once it was adapted |
| `level-1-removed-voter-revives-old-log`, `old-listener-lists-records-as-whole`, `level-1-revocation-lost-with-leader`, `upgrade-accepted-with-voter-down` | No longer apply. They need 0.1.0 to run beside this release, or a cluster that serves at level 1 |

`testing/cases/adapted-for-0.4.0.patch` has the changes that the cases needed. Apply it to a copy of them with `patch -p1`, and delete it once they include it.

- The billing rigs made time pass by stepping every wall clock, which [now counts as a fault](clock-steps.md). They move the monotonic clocks too.
- The proxy's case marks its buckets as complete.
- One case reads a page that has moved.
- The conversion's case gives its voter one core.

Eight of the adapted billing cases were run on 0.2.0, and still show there. Nobody but their adapters has checked the changes.

## A second run

All 157 ran again at `6d1b077f`, with the same patch and without `--control`. That commit has the routing, the small clients, the bulk load, quotas, copies and uploads.
152 held. The other five are the assumption and the four that no longer apply, above. One of the 152 first failed to set up, because we had left it a Java 17 to compile with.
