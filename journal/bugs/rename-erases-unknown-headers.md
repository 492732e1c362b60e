# A rename through the proxy erases metadata and encryption

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of analytics jobs
- **Cases:** `engines/rename-erases-metadata-of-imported-objects`, `engines/rename-stores-encrypted-object-in-the-clear`, `rename-resets-the-class-of-imported-objects`, `job-that-pins-versions-reads-a-cut-off-file`

## How it showed

After `hadoop fs -mv`, the store's object had lost its user metadata, content type or class, or was no longer encrypted. A job that reads by version ids read new data cut at the old length.

## Cause

One mark vouched for both keys and headers, so unknown headers were served as none. S3A builds its copy from a HEAD.

## Fix

The invariant: the proxy gives the store's own answer, or asks the store. A listener answers a proxied HEAD only if the record has `:headers=whole`, and can send every entry as it is stored (`ProxiedHead`).
Records can hold the headers of encryption, versions and locks. The connector leaves jobs that read by version ids to S3A.

The proxy passes an object's headers on only beside `x-quarry-headers: whole`, so it is safe with listeners of 0.4.0. An old proxy takes a new listener's 421 for an unmarked bucket:
it gave one 503, and then sent the bucket to Quarry for 3 s. So upgrading either side ends the loss, and proxies should go first.

| Rejected | Why |
|---|---|
| Take a content type as proof | A recorded object had one, and lost its encryption |
| A second mark for each bucket | A migrated bucket mixes imported and recorded objects |
| Send every HEAD to Quarry | A third of a Spark job's HEADs are for absent keys |

## Cost

Every read now passes through HAProxy twice. These are medians of 500 HEADs on one connection, in two runs on a busy machine, with SeaweedFS on loopback. Both columns used the new listeners.

| HEAD | Old `haproxy.cfg` | New |
|---|---|---|
| Whole record | 1.56, 1.34 ms | 1.46, 1.39 ms |
| Absent key | 1.49, 1.30 ms | 1.27, 1.40 ms |
| Undeclared record | In 0.4.0, as a whole one | 1.97, 2.34 ms, from the store |

Spark 4's `Tables` job with the connector sent 590 requests to the store. Listeners answered 241 listings, 166 HEADs of absent keys and 305 other HEADs, and declined none.
So a recorder that declares its headers adds no request to the store, and one that does not adds up to 305, or 52%. The proxy's throughput and processor time were not measured.

## Tests

`ProxiedAnswersTest` compares headers, and stored objects after S3A's renames, directly and through the proxy. Also `S3ReadTest.aProxiedHeadIsDeclinedIfAnyHeaderMayDifferFromQuarrys` and `ConnectorTest.someJobsStayOnPlainS3a`.
