# A glob of s3fs hides a failed listing

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** [the model-run check of the release](../promises-of-0.6.0.md)
- **Cases:** `empty_glob.py` in [a patch](../promises-of-0.6.0.patch), and `clients/clearing-the-mark-shortens-a-glob-of-s3fs`.

## How it showed

A job on stock s3fs 2026.9 called `glob` through the proxy, and both listeners were killed between two pages. After 13 s it got an empty result and no error, though over 2,500 keys matched and the store was up.

| File system | Fault | A glob of 2,500 keys gives |
|---|---|---|
| s3fs | All listeners die between two pages | **No key, and no error.** `find` raises |
| s3fs | One of two listeners does | All keys |
| s3fs, at the store's own endpoint | The store dies between two pages | A connection error |
| `QuarryFileSystem` | All listeners are down | All keys, from the store |
| `QuarryFileSystem` | The same, and the store dies between two pages | **No key, and no error** |

## Cause

No reply was false. The proxy answers 503 to a later page of a listener's listing while no listener is ready, since the store cannot read that token. It also answers 503 for a store that is down.
When its retries are used up, s3fs raises `OSError`. But fsspec's `_walk` has `on_error="omit"`, and takes any `OSError` for an empty directory.

By reading, that covers `walk`, `find` and `du` with `maxdepth`, and a `glob` without `**`. A tree loses only the directories that failed, so a result can also be partial. `on_error="raise"` is not passed on to subdirectories.
`QuarryFileSystem` inherited this wherever s3fs answered for it. fsspec's `isfile` likewise gives `False` for any error. Any S3 server's lasting 503 does the same, but the proxy adds a way to get one.

## The fix in the package

`QuarryFileSystem` gives each step of a walk a handler that omits only what is missing or forbidden, and `isfile` uses the same rule. Ten tests in `test_filesystem.py` fail without it, and ten more show that it still equals s3fs for those two errors.
On real programs, a second reader's glob and walk then raised where the glob had given nothing.

We first overrode the blocking `walk` too. That made it differ from s3fs, since fsspec builds it from `_walk` only when nobody has overridden it.

[A later fix](python-takes-failures-for-absences.md) covers the package's other methods, and refusals.

## The fix in the proxy

Independent model-run testing then showed that clearing a bucket's mark between two pages also shortens a glob of stock s3fs, with no fault at all. The listing must not go on from the records, since a new policy may be what cleared the mark.

s3fs turns every error reply into an `OSError`, whatever its status, code or body. A closed connection is the one failure that a server can cause and the walk lets through. Other SDKs need the reply, so only aiobotocore gets this, and our package opts out by its user agent.
The proxy closes the connection in place of a ListObjectsV2's 5xx, or any refusal of a listener's later page. It does the same when no server that could answer is ready.
`test_a_glob_of_stock_s3fs_fails_if_a_later_page_does` shows both.

Such a job loses the reply's message, and s3fs makes 25 attempts where it made 5. Every other response costs the proxy two lookups of a variable.

## What remains

- **No server can make every outage reach stock s3fs.** If the proxy is paused or cut off, botocore raises `ReadTimeoutError` or `ConnectTimeoutError`. Both are `OSError`s, which the walk drops. `isfile` drops every exception. `test_a_timeout_is_not_an_absence_in_stock_s3fs` is expected to fail.
- HAProxy's own 502, 503 and 504 pass no response rule. So they still reach s3fs when a queue times out, or until a health check notices a dead server.
- An fsspec that does not build `walk` from `_walk` would still omit errors there. We tested only 2026.9, and the package allows older ones.
- `isfile` of an invalid bucket name now raises, where s3fs gives `False`.
