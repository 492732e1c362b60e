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

**That pass missed the target by about 3,200 words.** We expected repeats to give much of the cut, but there were few: nearly all of the gain is moved text. Tightening fourteen long pages gave only 1,200 words, and a dozen of the facts that it dropped had to be put back.

| What could still go | Words | Why it stayed |
|---|---|---|
| The runbook's rare recoveries | About 900 | An operator needs them in an outage. We also thought, wrongly, that the release archive lacks the journal. |
| The JSON reference, which `openapi.yaml` partly repeats | 2,500 | It has the rules between fields, and the schema refers to it. |
| Damage from earlier releases, and the known issues | 1,700 | They tell users what to check. |
| The internals | 1,800 | Moving them to another folder would only change the count. |

A script checked every link and anchor, that the code blocks which tests run were unchanged, and which names in code spans had left the manual.

## The second pass

The first pass had looked for repeats between pages, and found few. The repeats were between the manual and the program: tables that restated `--help`, the `# HELP` lines of metrics or `openapi.yaml`, and sample output that a reader sees anyway.

| Step | Words after it |
|---|---|
| The start, with what had been added since | 41,700 |
| [A newcomer's gaps](review-by-a-newcomer.md), the generated reference, and a guide for the old page's rules | 42,600 |
| Drop what the program says itself, and move rare rules to this journal | 39,600 |
| Drop sample output, and turn tables of two or three rows into sentences | 38,400 |
| The remaining repeats, and one sentence for each command | 37,900 |
| The release's figures add 500 words, and more rare rules move here | 37,900 |

Of the 5,200 words that went, about 2,300 only moved: 1,650 to this journal, behind links, 500 on releases before 0.5.0 to the changelog, and 150 on workloads to `testing/bench/README.md`. `wc -w` also counts a table's bars, so some of the rest was never prose.

The first pass had cut one sentence of the client's guide in the middle, and left "100 single writes a second arrive". No check of links or names finds that. Reading the page did.

## The reference for commands

The page was written by hand, and named only some of the options. `CommandReferenceTest` now builds it from the commands' annotations, and fails if the stored page differs.

| What to generate | Words | Verdict |
|---|---|---|
| Every option with its help | About 6,500 | A sixth of the manual, for text that `--help` shows |
| **Each command's first sentence, arguments and option names** | 1,650 | Chosen. A reader can search for an option, and see which commands take it |
| Only the first sentences | About 1,150 | A new or renamed option would not fail the test |

The generator is in the test, so the product has no command for it. The exit codes moved into `quarry-meta --help`, from which the page takes them.

## Small facts that only this entry keeps

- If a batch's records have different times, its reply has the time that the service set, or else the latest.
- A bill by owner lists time without an owner under an empty name.
- The indexes of a billing period within a gap are placeholders.
- Batches slow from 250,000 to 100,000 keys a second while at least 100 single writes a second arrive. The leader refuses further batches when 131,072 keys are waiting.
- `compare` prints the first 100 differing keys of each bucket.
- The outcome of `voter add` is unknown if someone removes that voter meanwhile, and `voter replace` is refused if the new id is already a voter.
- A node that you add later gets the listeners' host names by default, and a renewed certificate takes effect on new connections.
- `missingListeners` keeps listeners that left over ten minutes ago if no listener is left.
- Ledgerview turns on PostgreSQL's `synchronous_commit`.
- S3A can stat, list, glob, delete and write markers at a node's S3 port. Its renames work there only for inline objects.
