# Listeners answer only for complete buckets

**Problem.** Through the proxy, [a listener's 404 made Spark overwrite a commit](bugs/proxy-answers-for-incomplete-bucket.md) that had not been imported yet.
Nothing in the cluster said whether a bucket was fully recorded.

**Two choices below were reversed in 0.5.0.** The mark [no longer covers headers](bugs/rename-erases-unknown-headers.md), and [every read goes through the outer backend](bugs/proxy-passes-on-a-listeners-refusal.md).

## The mark

The mark is a row of its own, outside the digest. Backups and exports carry no such rows, so a restore, or any load that builds a store from files,
drops every mark with no code for it. A field of the bucket's record would have had to be cleared in each such tool, and the digest adjusted.

A read looks the mark up in the view that gives its answer. So the proxy's routing can be as stale as it likes without a wrong answer.

## Routing

HAProxy retries only within one backend, so a listener's refusal cannot simply be passed on to Quarry. Only the last option was built.

| Option | |
|---|---|
| A map file that a command writes | Every proxy needs the file and a reload. After a restore, jobs fail until somebody does that |
| A Lua task that polls the list of buckets | The proxy needs Lua and a credential, and Lua needs its own way to find a node |
| Every read goes through an outer backend, whose two servers are sockets of the proxy's own | Never an error, but every read passes through HAProxy twice, and the proxy already costs about as much as the listener |
| One request asks a listener, and the others go to Quarry meanwhile | A caller with a bad key could keep a quiet bucket on Quarry |
| **The outer backend only while the answer is unknown** | Chosen. A stick table keeps each bucket's last answer for 3 s. Answers renew the entry, so a busy complete bucket never takes the second pass |

The price is a 503 for the requests that are already routed when a mark is cleared. Only a reply to an authenticated request enters the table.
A listener refuses an unknown key before it looks at the mark, so the outer backend also passes 400 and 403 on to Quarry. Otherwise a tenant whose keys were not yet adopted
could not have read its unmarked buckets.

The proxy's own sockets count towards HAProxy's global `maxconn`. Callers that took every place would have stalled them, so `site.cfg` now keeps 500 places back.

## Comparing while both sides take writes

An inventory is hours old, and is not of one moment. A comparison that clears marks must therefore excuse later writes, and nothing else.

| Rule | |
|---|---|
| Excuse a record that is newer than the inventory | Cannot tell a later delete from a missing object |
| Excuse any key that the log has changed since | An import after the inventory would excuse every key that it stored, and a delete would hide an unrecorded overwrite |
| **Excuse a key whose record equalled the inventory's row at some moment since** | Chosen. The change stream has each change's record before and after |

A record that the inventory lacks is excused only by its own time, since an import of an older file also appears in the log. There is no margin for clocks:
a margin would hide real differences, and a false difference only sends a bucket back to Quarry.

Mismatches are collected up to 128 MiB, and then the log is read once for all of them. A large bucket that was never imported therefore reads the log many times. That was not measured.

## Headers

A record from an inventory has no content type, user metadata or `Cache-Control`, and a listener cannot tell that from an object that has none. A listener could decline every HEAD of
a record with no content type. But each such HEAD would then need the second pass and end at Quarry, so imported tables would gain nothing. The mark therefore covers headers too, and
`compare` counts the records with no content type.
