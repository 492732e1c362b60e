# Carrying out an S3 request as it was sent

**Problem.** A model-labelled review ran real SDKs against 0.1.0. With `Host: sales.meta.test`, deleting `logs/day-1` deleted
`day-1` from the bucket `logs`. Reads ignored the expected owner, DeleteBucket ignored `If-Match`, and every presigned URL of
the JavaScript SDK was refused. There was an allow-list, but one for all writes, and none for reads' headers.

## Hosts

The two styles differ only in what the host means, and the signature is valid for either reading.

| Option | |
|---|---|
| Guess: a first label that is an existing bucket is the bucket | Costs a read, and lets whoever creates the bucket `node-1` change what others' requests mean. A put to a missing bucket still makes one |
| A new setting, the S3 domain; other hosts are path style | The default stays unsafe |
| **Serve only what the node's names settle** | Chosen. Over TLS a client already needs its host in the certificate, so most deployments have declared it, and a renewal needs no restart |

A wildcard alone settles nothing: the 0.1.0 docs suggested `*.meta.example.com` for calling listeners by name, and it is also
what virtual hosting needs. So it is refused. With the bare name beside it, a subdomain is a bucket, and a deployment that
called `node-1.meta.example.com` gets `NoSuchBucket` until it declares that name. That is the upgrade's one trap, and the
changelog has it. A declared name wins over a bucket of the same name, since otherwise nothing could declare it.

## One table

`RequestField` has a row for each header and parameter, with the operations that take it. Anything else is refused, and operations
get the rows instead of the raw request. Listing what to refuse would fail open at S3's next header.

A table can still allow a member that no code reads. So `S3ModelTest` takes every header and parameter of the 14 operations from
the Java SDK's model, sets each alone, and requires a refusal or a visible difference. Three have neither, and it names them.

| Judgement | Why |
|---|---|
| A presigned put's checksum of no bytes is skipped | The JavaScript SDK adds it to every such URL before there is a body. Checking it fails every default upload; skipping all checksums in URLs would ignore real ones |
| `If-Match: *`, lists and weak etags on a write were refused at first | The leader compares one etag. They are now [served by a stat and a retry](one-endpoint.md) |
| A malformed date or range on a read is ignored | HTTP says so and S3 does so. For a range, the status shows it |
| At format level 1, `Content-Type` is dropped | The Java SDK sends one with every put, so refusing it would stop all puts for the length of an upgrade |
| Stored text that looks like an RFC 2047 word is returned as it is | 0.1.0 stored such words undecoded. Encoding them again would change what their readers get |

## Cost

A signed HeadObject through the codec and front end on an `EmbeddedChannel`, with a prepared reply, in thread CPU time. Each
figure is the last 200,000 of 1.6 million requests, on a busy 32-core machine.

| | Three runs, µs |
|---|---|
| 0.1.0 | 6.3, 5.9, 6.7 |
| With the table, and S3's four common reply headers (`dbd6e6c`) | 7.7, 8.7, 7.4 |

A whole listener spends about 30 µs on one. A profile showed no single cause: looking headers up took 2.5%, and the rest is spread over
building and encoding a longer reply. It was not measured on a real listener.

## ceph/s3-tests

We ran the 247 listing, bucket, head, get, delete and conditional tests of ceph/s3-tests, at commit `8f0ae7b`, against a listener. Of these, 146 pass, one skips
itself, and 84 use a feature that [gives 501](../docs/reference/s3.md#headers-and-parameters). Two more expect `.-` and `-.` in a new bucket's name to be refused, which `S3WriteTest` checks instead. The remaining 14 differ:

| Tests | What they expect | What a node does |
|---|---|---|
| 7 | A put of over 4 KiB succeeds. | It gives 400 `EntityTooLarge`. |
| 2 | Creating your own bucket again succeeds. | It gives 409, as S3 does outside `us-east-1`. |
| 1 | Another tenant's bucket gives 409. | It gives 403, which does not reveal that the bucket exists. |
| 1 | An anonymous ListBuckets succeeds.* | It gives 403. |
| 1 | Deleting a missing key with `If-Match` succeeds.* | It gives 404. |
| 1 | Metadata outside ASCII comes back unencoded.† | It returns an RFC 2047 word. |
| 1 | A key with a C1 control character gives 400.† | It gives 404, since the key is valid. |

The suite marks these tests as failing on AWS (*) or on Ceph (†) too.

Of the 120 tests with `copy` in their names, at commit `5b39871`, 14 pass, 87 use a feature that gives 501, and 18 put an object of over 4 KiB. The last needs a second user, which that run lacked.

## Details that the manual leaves out

These held for 0.6.0.

### S3 endpoint: connecting

The test suite runs the Java SDK and Hadoop 3.5. We have also tried AWS CLI 2.34, boto3 1.43, rclone 1.73, JavaScript SDK 3.1202, pyarrow 24, DuckDB 1.5 and conda-forge's s5cmd.

### S3 endpoint: host names

A host that ends in two of the names is ambiguous, as `logs.s3.example.com` is with the names `s3.example.com` and `example.com`.
It is refused unless a wildcard, here `*.s3.example.com`, shows where the bucket ends.

A wildcard is not a name. With only `*.meta.example.com`, both `meta.example.com` and `logs.meta.example.com` are refused, since the second could mean a node or a bucket.
Add `meta.example.com`, and the second means the bucket `logs`. A host that is itself a name always uses path style.

### S3 endpoint: keys

ListObjects encodes its own `Prefix` element only if the prefix contains `%`, `+` or a character that XML cannot carry.

Without URL encoding they are written as character references, as in S3, and a strict parser rejects the page.

### S3 endpoint: ceph/s3-tests

Of 247 tests of listings, buckets, reads, deletes and conditions in ceph/s3-tests, 146 pass and 84 use a feature that [gives 501](../docs/reference/s3.md#headers-and-parameters).
[The journal](s3-requests.md#cephs3-tests) accounts for the rest, and for the tests of copies. Of 40 tests of versions, [21 pass on a node and 25 in the example store](versions-in-the-tools.md#cephs3-tests).

| Tool | Settings |
|---|---|
| Java SDK | `endpointOverride(uri)`, `forcePathStyle(true)` |
| boto3 | `boto3.client("s3", endpoint_url=endpoint)` |
| pyarrow | `S3FileSystem(endpoint_override=endpoint, region="us-east-1")` |
| DuckDB | `CREATE SECRET (TYPE s3, ENDPOINT '127.0.0.1:7102', URL_STYLE 'path', USE_SSL false, REGION 'us-east-1', KEY_ID '...', SECRET '...')` |
| Hadoop S3A | `fs.s3a.endpoint`, `fs.s3a.endpoint.region`, `fs.s3a.path.style.access=true`, `fs.s3a.access.key`, `fs.s3a.secret.key` |

| Part of the request | How it is handled |
|---|---|
| Settings that ask for the default behaviour, such as `x-amz-acl: private` and `x-amz-request-payer` | They are accepted. But a copy keeps its source's `attributes`, which may hold an ACL or tags. If there are any, `x-amz-acl` or `x-amz-tagging-directive: REPLACE` gives 400. |
| `x-amz-expected-bucket-owner` | To S3 callers every bucket's owner is `quarry-meta`, whoever [is billed](../docs/guides/buckets.md). Any other value gives 403. |
| Etags in conditions | Lists, `*` and weak etags are compared as in HTTP. |
| `If-Match` on a write | A missing key gives 404. |
| A malformed date or range, or several ranges | As in HTTP and S3, the read is answered as if the header were absent. |
| The body | It may be plain or `aws-chunked`, and signed or unsigned. A body on an operation that takes none gives 400. |
| Checksums | `Content-MD5`, CRC32, CRC32C, CRC64NVME, SHA-1, SHA-256 and SHA-512 are verified, in a header or a trailer, but are not stored. A checksum that is announced but not sent gives 400. |
| `Content-Type` | It is stored. An object without a content type is served as `application/octet-stream`. |
| `x-quarry-which-cluster` | A HeadBucket with it is always refused, and the refusal has the cluster's id in `x-quarry-cluster`. |

RFC 2047 words (`=?UTF-8?B?...?=`) in a metadata value are decoded when the value is stored, and a value outside printable ASCII is returned as such a word.
Names that are not valid header names are left out of replies, and are counted in `x-amz-missing-meta`.

[Versions](../docs/concepts/versions.md) follow S3's rules. Some replies say less than S3's:

- A read of the `null` version has `x-amz-version-id`, and a copy has `x-amz-copy-source-version-id`, only if the request named the version.
- DeleteObjects does not say that a version which it removed was a marker.

A host that ends in two of the names is refused, unless a wildcard shows where the bucket ends.
