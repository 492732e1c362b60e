# Shortening the manual

**Problem.** The manual had 54,000 words by `wc -w`, against a target of 38,000. Byte layouts, thresholds and rare cases stood between a reader and the next step, and the performance page led with figures of 0.4.0.

| Step | Words after it |
|---|---|
| Move byte layouts, and the thresholds of the client, the disk, the relay tree and failover, to this journal | 48,400 |
| Move the guides' rare cases, such as the import's rules of order | 46,300 |
| The same for operations, limits and S3 | 44,100 |
| Put this release's figures first, and those of 0.4.0 in one table | 42,700 |
| Tighten sentences, and remove repeats and the assumptions' proofs | 41,200 |

Moved text is under "Details that the manual leaves out" in the entry on its subject, and in [byte-layouts](byte-layouts.md).

**The target is missed by about 3,200 words.** We expected repeats to give much of the cut, but there were few: nearly all of the gain is moved text. Tightening fourteen long pages gave only 1,200 words, and a dozen of the facts that it dropped had to be put back.

| What could still go | Words | Why it stays |
|---|---|---|
| The runbook's rare recoveries | About 900 | The release archive has the manual and not the journal, and an operator needs them in an outage. |
| The JSON reference, which `openapi.yaml` partly repeats | 2,500 | It has the rules between fields, and the schema refers to it. |
| Damage from earlier releases, and the known issues | 1,700 | They tell users what to check. |
| The internals | 1,800 | Moving them to another folder would only change the count. |

A script checked every link and anchor, that the code blocks which tests run were unchanged, and which names in code spans had left the manual.
