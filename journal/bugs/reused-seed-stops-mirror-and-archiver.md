# One reused seed stops a mirror or archiver that starts

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of clients and Ledgerview
- **Cases:** clients4/one-reused-seed-stops-mirror-and-archiver

## How it showed

Without TLS, another cluster had taken one of three seeds. Half the starts of each tool ended with the advice that is meant for a restored cluster.

## Cause

A new client kept the first cluster that greeted it, even if its caller had a cursor of another. So any consumer that resumed could get a false `WRONG_CLUSTER`.

## Fix

While all of a new client's calls name one cluster, `ClusterIdentity` admits only that one. It is not fixed until it has been met, so a consumer whose cluster is gone can start again with the same client. That covers the archiver and `watch`.

Ledgerview connects before it reads its database, which may be down. If the two turn out to differ, the command runs once more with a client of the database's cluster. It refuses when another cluster answers at every seed.

## Tests

`ReusedAddressTest.toolsThatResumeFindTheirOwnClusterBehindIt`, and `ForeignNodesTest`.

## Cost

Without TLS or `--dir`, a tool or consumer that is pointed at a restored cluster with one seed dead waits, and names the other cluster, where it used to refuse.

## What remains

`ledgerview adopt`, and the first start of a mirror, take the first cluster that answers. Other clients [compare their seeds](write-reaches-another-cluster.md).

## Since then

[Named histories](../named-histories.md) replaced the mirror's part of this fix. A new mirror or archiver needs a name, or a majority of its seeds.
