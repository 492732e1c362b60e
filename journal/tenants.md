# Limiting a credential to buckets

## Problem

Any write key could empty all 40,000 buckets. The limit must hold on three ports, for forwarded writes and for reads that span buckets. A node of
release 0.1.0 must never honour the credential without it, and a read must not get slower.

## Where the limit is kept

- **In the log, by key id.** Limits could be edited. But `credentials add` would need a running cluster, and an old node, or one that has not applied
  the entry, would see an ordinary credential.
- **In the credential.** Chosen. The certificate's role becomes `limited-read` or `limited-write`, which 0.1.0 cannot parse, so it closes the
  connection. The access key grows a suffix that 0.1.0's pattern does not match, and the key's secret is a hash of all of it. The price is a longer
  access key (46 characters for a one-letter name and `acme-*`, against 19), and a reissue to change a limit.

The same suffix carries the holder's name, for the change stream, and the root secret's fingerprint, for overlaps.

## Reads that span buckets

Filtering replies at the port would have needed no change below it. But a page's `next` position and `truncated` flag speak of other buckets, and
a tenant's scan would walk two billion rows to find its own. So the port puts the patterns in the request, and a cursor jumps between their key
ranges. A pin is only a view, and the patterns come with each use, so one tenant's pin shows another nothing new. Its splits are other tenants'
keys, and are left out with the count and the digest.

## Cost

Processor time of the whole check for one stat, in a loop, with 10,000 revocations logged; the best of eight rounds on a busy machine.

| Caller | ns | Bytes allocated |
|---|---|---|
| Native, every bucket | 12 | 0 |
| Native, one pattern | 39 | 0 |
| Native, the last of eight patterns | 55 | 0 |
| Bearer token, one pattern | 207 | 400 |
| Bearer token in 0.1.0, the hash alone | 851 | not measured |

Tokens got cheaper because a node now remembers 1,024 derived keys. No whole-listener comparison was run.
