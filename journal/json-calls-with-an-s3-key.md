# JSON calls with an S3 key

## The problem

Over JSON, Python listed a million files in 1.4 s against 27 over S3. But a job has only its S3 endpoint and key, and the JSON port needs an address and a token.
That port also shows locations, attributes and inline data, which the store hides from the same key.

## The request

| Option | Verdict |
|---|---|
| Ask the endpoint for the listeners' addresses, as the Hadoop connector asks for the cluster's id | Jobs often cannot reach listeners, and would need the cluster's authority |
| A reserved path, such as `/.quarry-meta/stat` | With the bucket in the host that is an object's key |
| A GET with a body | A store that ignores an unknown parameter answers with a listing, and status 200 |
| **`POST /BUCKET?quarry-meta=stat`** | Kept. S3 has no POST of a bucket but forms and `?delete`, so any store refuses it and changes nothing |

No probe is needed: each reply of a node has a header, and anything without it is no answer. Signature V4 covers the body only if the caller hashes it, and SDKs do not over TLS, so an unsigned body is refused.

## What the key may learn

The fields of requests and replies are listed, and not filtered. A field that the JSON API gains later therefore reaches no job until somebody adds it.
A stale read is refused, since it would see a stale mark. A pinned read checks the mark at its pin, and first at the present index, which costs it one read check.
A policy clears the mark, so a snapshot from before a policy stops working at once.

## Finding the pin's listener

| Option | Verdict |
|---|---|
| The stick table that routing by range uses, from a listener's id to a server | It is learnt from replies, so a second proxy or a restarted one does not know the id. With twenty listeners it would take about twenty tries |
| `use-server` by name | Servers from DNS have no stable names |
| A listener passes the call to the pin's holder | A second hop, and listeners would act for a caller with their own rights |
| **HAProxy's dynamic cookie** | Kept. It is a hash of the server's address, so it needs no state, and every proxy agrees |

The cookie travels as a header of our own. A library with a cookie jar would otherwise send all of a job's S3 reads to one listener.
The proxy does not retry a pinned call, since another listener would answer a passing overload with `PinLost`. The job retries.

A key's calls beyond its 64 places first got 503. All of a Dask job's workers share a key, and with 32 of them 70% of calls were refused, so they now wait in the queue of later pages.

Calls are not routed by key range. Their keys are in the body, which may be longer than the proxy's buffer, and a parallel listing is better spread.
