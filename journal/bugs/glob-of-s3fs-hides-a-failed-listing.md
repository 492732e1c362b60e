# A glob of s3fs hides a failed listing

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** [the model-run check of the release](../promises-of-0.6.0.md)
- **Cases:** `empty_glob.py` in [a patch](../promises-of-0.6.0.patch).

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

## What remains

- Stock s3fs is unchanged, and `test_an_outage_is_not_an_absence_in_stock_s3fs` is expected to fail. It needs the proxy to let the store go on from a listener's token, or a change in fsspec.
- By reading, `exists` of a bucket with no key can still give `False` for an error, in the package too.
- An fsspec that does not build `walk` from `_walk` would still omit errors there. We tested only 2026.9, and the package allows older ones.
- `isfile` of an invalid bucket name now raises, where s3fs gives `False`.
