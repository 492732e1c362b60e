# Deploying by the manual

Nobody had deployed 0.4.0 from its release archive with only the manual. This is one such run, model-labelled, at f710bc31.

## Set-up

One network namespace on four cores held five voters and two listeners with TLS, each on its own address, and each listener in its own zone.
Beside them ran Prometheus, HAProxy, Ledgerview, and an archiver writing to SeaweedFS 4.18, which also stood in for Quarry.

Six JSON writers sent puts, conditional puts, deletes and renames with idempotency keys. They recorded each acknowledged write with its index,
and checked a stat after each write. An export passes if its keys, sizes and etags equal the record replayed up to the export's index.

## Results

There were 31,202 acknowledged writes, and no wrong reply.

| Step | Result |
|---|---|
| `bootstrap`, twice | It founded the cluster, and then refused with exit code 4. |
| Prometheus's discovery | It found all seven nodes. |
| The proxy, with adopted keys | The store answered HEAD and listings before the complete mark, and listeners after it. |
| The Hadoop connector | It listed the complete bucket. |
| Under writes: the archiver killed, and the store paused for 8 s and later killed | The archive had no gap, and `--verify` passed. |
| A second archiver | It was refused. With the first paused in the middle of a base, it took over, and the first exited when resumed. |
| Under writes: a rolling restart, `voter replace`, a backup to the bucket | They worked as written. |
| Exports of the cluster, of the archive's end, and of index 13,200, just after the store was killed | Each equalled the record. `ledgerview verify` found no difference. |
| Every node killed, and three new voters restored from the bucket | The export equalled the record. The complete mark was cleared, and `ledgerview adopt` worked. |
| Voters restored from different moments | They elected no leader, and `status` said why. |

## What was wrong

| Finding | Change |
|---|---|
| The manual's archiver command exits if `--scratch` does not exist. | The manual says that it must exist. Creating it would hide a missing mount. |
| `restore --archive --config` refuses the default moment, which the manual offered. | The manual says to give `--index` or `--time`. |
| Voters that were started before their restore refuse it, and the runbook covered only a finished restore. | One paragraph covers both cases. |
| The steps for billing, systemd and restores knew only an archive in a folder. The restore never stopped the old nodes. | The steps were rewritten. |
| An archiver that was exiting logged `Waiting for the bucket: Thread was interrupted`, although the bucket was up. | `Retries` logs no outage for an interrupted request. |
| Where no interface has a hardware address, every command prints Netty's `MacAddressUtil` warning. | None. It is harmless, and needs a host with only loopback. |

## The chart

The first run of `.ci/chart` **failed** in its rolling restart, with 6,796 failed calls and no wrong answer. The cluster above was starting on the same four cores:
a JVM took up to 17 s to start, and the leader twice stepped down because no quorum answered. Starvation is the likely cause, but it is not proved.

The second run, with that cluster stopped, passed five steps, including the rolling restart and the kill of every pod. It **failed** in the sixth, the archive in a bucket.
The deployment's SeaweedFS was still running in another network namespace, and the rehearsal's server tried to read from that server's address, 127.0.0.1:8080.
Two servers with the same ports meet through Unix sockets in `/tmp`, so the rehearsal's now has a `/tmp` of its own. The archiver exited with an error, as documented.

With that server stopped, a third run of the first and the last four steps passed. No single run passed all eight.

## Not tried

Comparing a restored backup file with the record (it passed `restore --check`), the systemd units, `train`, HAProxy's discovery by DNS, zones on voters and clients, an upgrade, and the runbook's other procedures.
The chart's pods were killed only by its own rehearsal, which checks single keys and no record of writes.

## The other procedures

A second run, also model-labelled, followed most of the rest from release archives of 70b53762 and 614e426e. Its set-up was the same, without zones or Prometheus.

Four JSON writers made puts, deletes, renames, patches, copies between counted buckets, and uploads with unused parts. Each check compared an export's sizes, etags, locations, attributes and parts with their record.
Four clusters acknowledged 150,288 writes. No check found a difference, and no stat was wrong.

| Page | Followed | Result |
|---|---|---|
| Credentials | `renew`, `revoke`, `rotate --overlap`, `adopt`, `replace-authority`, `revoke --rotate` | Only the last refused the writers, four times, until they had new keys. A tenant could not delete its owned bucket on any port. |
| Runbook, nodes | Adding, moving, readdressing and removing a voter; an empty disk, an old disk and a wrong folder; a power cut with one voter missing | They worked as written. The power cut was a kill with the start marks deleted, so it lost no unsynced data. |
| Runbook, data | Three of five voters lost, a backup from a survivor, a killed restore, `--listener-dir`, rebuilding a view | The restored cluster equalled the record, and refused a leaked S3 secret. |
| Mass delete | All five steps with the example's collector. Later, 260,000 objects from an archive with several bases | **It lost data.** After the fix every object came back, and deleting them again across a kill of two voters freed each of 97,391 blobs once, the writers' included. |
| Archive | A live copy, a move into a bucket, a gap | They worked as written. |
| Import | `--blobs-kept` with 260,000 rows, killed three times and a voter once. `export` and `backup`, each killed twice after its scan began | Every row and part matched in the export. The resumed backup passed its own digest check, and was not restored. |
| Import, proxy | A migration under 2,835 writes, `compare`, the mark set and cleared, a limited key, the connector. `load`, with no writes | The bucket equalled the store. `compare` found the one unrecorded key. |
| Files | BOM, CRLF, CR, UTF-16, Windows-1252, `sep=;`, gzip, and truncated, empty or joined files | Each was read exactly or refused, except as below. |
| Billing | `--by owner`, `verify --archive`, `adopt`, `repair` from a second archive | 121 periods matched, and the gap's period was completed. |
| Upgrades | From 0.3.0 node by node, with a voter rolled back. From 0.2.0, stopped | They worked as written. |
| Format level 2 | Imports over deleted keys and buckets. Three steps of the clocks, one with the leader and the mirror killed | This release revived no key, and its mirror marked the right periods. |

| Finding | Change |
|---|---|
| [Undoing a mass delete lost blobs in two ways.](bugs/undone-delete-loses-blobs.md) | Fixed |
| [`import` dropped parts that had no count.](bugs/import-drops-uncounted-parts.md) | Fixed |
| [An archive misdated moments even after the upgrade,](bugs/archive-misdates-moments-of-wrong-clocks.md#what-remains) if the clocks had stepped during it. | Fixed |
| The `import` of 0.3.0 brings back a deleted key at level 3 too. The changelog did not say to upgrade it. | It now does. |
| The example store did not compile against the shaded client, and its guide did not say to make the bucket. | The guide says both. |
| Before `bootstrap`, `status` said to run `init` again. | It names `bootstrap`. Each empty voter still reports lost data, since it cannot tell. |
| A killed export leaves its `.partial` file, even after the next export. | The guide says to delete it. |

Still not followed: systemd, `train`, discovery by DNS, the proxy's upgrade, a full disk, low memory, a slow voter, a store set aside, `--across-gaps`, a root secret written by hand, a company's authority, PostgreSQL, and an upgrade from 0.1.0.
One attempt at `Damaged data` proved nothing: after 200 bytes of a table were overwritten, the voter logged nothing, and a backup of its folder passed. The table may have been obsolete.

## Details that the manual leaves out

These held for 0.6.0.

### Deploying

It starts five more JVMs, so for small machines, train elsewhere and copy `lib/trained` with its modification times.

These options suit a one-core listener with few keys:

```sh
QUARRY_META_JAVA_OPTS='-Xmx256m -XX:-UseG1GC -XX:+UseSerialGC' quarry-meta listener ... \
  --memory 64MiB --log-retention 128MiB
```

To fit 256 MiB, use `-Xmx64m -Xmn8m`, `-XX:-UseTransparentHugePages` and `--memory 16MiB`.

**`--trust-disk` on Kubernetes.** First make sure that no volume was restored from a snapshot. Then give the flag to the running voters' next pods only:

```sh
args=/spec/template/spec/containers/0/args
kubectl -n quarry patch statefulset meta-voter --type json -p '[{"op": "add", "path": "'$args'/1", "value": "--trust-disk"}]'
kubectl -n quarry delete pod meta-voter-{3..5}
kubectl -n quarry wait --for create pod/meta-voter-{3..5}
kubectl -n quarry patch statefulset meta-voter --type json -p '[{"op": "remove", "path": "'$args'/1"}]'
```

Those pods keep the flag, so evict them again once every voter is ready.
