# Voters serve an old log despite evidence of later writes

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of consensus and the operator's tools
- **Cases:** consensus/trust-disk-ignores-a-running-voters-watermark, leads/trust-disk-forgets-a-listeners-evidence, leads/old-images-serve-beside-a-listener-that-knows-better, operator/folders-of-a-first-restore-replace-the-cluster, leads/copies-from-before-the-first-start-lose-every-write, operator/bootstrap-empties-a-loaded-cluster

## How it showed

- Voters started on old images, on an earlier restore's folders, or on copies from just after `load`. Acknowledged keys got `NoSuchKey`, though a watermark or a listener proved the writes.
- After every disk was lost, `bootstrap` founded an empty cluster in place of one that `load` or `restore` had made.

## Cause

- Watermarks bind only roll calls (`Campaign.meets`), and listeners bind only trusted disks (`ListenerEvidence.isNeeded`). A listener's objection is kept only in memory.
- A watermark of another history is ignored, and a folder's first start takes any watermark for an earlier cluster's.
- Only `bootstrap` records that a cluster was founded.

## Rejected

Asking listeners in every roll call, with no override, would let a lost branch's listener stop sound voters for good. Refusing every watermark of another history would stop a second restore that loses power.
