# A second reading of the adapted cases

**Problem.** The independent cases of earlier releases need changes to run on later ones, which `testing/cases/adapted.patch` holds. Only their author had read those changes.
A case can be eased by its set-up alone: it may meet an earlier refusal, which it accepts, or lose its trigger.

This is a model-labelled review of every hunk, by a reader who wrote none of them. Most verdicts come from reading. Runs are named where there were any. Nobody else has read the repairs.

## Eased

| Case | What it had lost | Now |
|---|---|---|
| `leftover-listener-stops-a-clients-writes` | A third seed hid [a real bug](bugs/stopped-leftover-keeps-a-client-refusing.md) | Restored, with that fix, before this review |
| `import-frees-the-blob-of-a-renamed-object` | Frees are now deferred, and it slept 5 s for them. A late wrong free would have passed | It first waits for the free of a blob that the same import rightly drops. It holds on 0.6.0 and 0.7.0 |
| `adopt-bills-the-old-clusters-days-from-the-new-one` | Its second `repair` could mend a wrong bill that the first had left | The second runs only if every complete day is right. It holds, with six days |
| `extreme-writes-read-back` | It listed after a null version only under a pin | It also asks with no pin, and demands the same answer, or `InvalidArgument` if the key has older versions |
| `zeroed-manifest-sector-drops-a-table` | It deletes the spare manifest. That is harsher, but left the real layout untried | `--spare` keeps it. The voter then served all 152 batches |
| `one-refused-batch-stops-a-nodes-http-writes` | Its last step, a write that is rightly refused for seconds beside other callers' puts | **Not restored.** That step needs a node that serves below format level 3. `RefusedWriteTest` checks the rule on a scripted leader |

## As strict, but for another caller

| Cases | Change | What to know |
|---|---|---|
| `one-batch-blocks-json-changes-on-small-nodes`, and the rigs of writes and histories | Readers name `old-version` in `knownKinds` | The original, which follows the manual of 0.6.0, now stops at the first old version. We ran it, and it fails. That is [a fix's recorded cost](bugs/old-json-collector-frees-a-kept-version.md#cost). The history rig had stopped fitting 0.6.0, and now asks its lists in the form that the release takes |
| All, through `deadlines/sitecustomize.py` | Administrative requests over JSON get a deadline | It lies so far ahead that it refuses nothing, so it hides no late request. No case sends one without a deadline any more |
| `undo-revives-a-key-deleted-after-the-export` | A third bucket, and a migration | The main run is stricter. Its control no longer serves a bucket with no migration, since `--writers-stopped` is gone |

## As strict, or stricter

| Change | Cases | Why |
|---|---|---|
| Birth tokens and `objectModel` in the set-up | `export-fails-while-one-listener-reboots`, `retry-of-a-refused-write-takes-effect`, `short-disk-refuses-rename-over-multipart-object`, `batch-moves-a-parts-blob-out-of-its-count`, `import-keeps-the-old-parts-of-a-new-upload`, `batch-across-many-buckets-never-succeeds`, `batches-of-copies-exhaust-the-leaders-heap`, `old-programs-move-loses-a-multipart-object` | The same writes and assertions. Without them the write is refused before the trigger |
| A migration before an undo | `undo-drops-owner-and-quota-of-an-empty-bucket`, `undo-puts-a-counted-blob-into-an-uncounted-bucket`, `undo-across-a-gap-restores-a-moved-key`, `undo-makes-a-bucket-without-its-properties`, `undo-restores-a-moved-key`, `deleted-export-ignores-all-after-gap`, `old-export-drops-attributes-silently` | It begins after the deletes, as in the runbook. Several accept a refusal, which its lack would have given them |
| A migration and `--as-of` before an import | `object-renamed-away-and-back-is-deleted`, `overwrite-drops-a-renamed-object`, `replaced-object-keeps-the-deleted-objects-parts`, `later-inventory-cannot-undelete-an-object`, `import-lets-older-row-win-in-long-file`, and the control of `import-keeps-deleted-objects-location` | The same rows and assertions. We ran the originals of the first four, to see that the change hides no silent error. Two hold as they were, `--overwrite` changes nothing and exits with 4, and the fourth stops in its set-up, at the report of an old version |
| `migration finish` and a pause | `inventory-without-etags-frees-live-blobs` | A blob is freed only if its record loses it, which the case checks directly |
| Etags or classes in input files | `lists-waiting-for-the-disk-fill-a-small-heap`, `encoding-option-garbles-an-exports-keys`, `import-drops-rest-of-damaged-gzip`, `invented-etag-makes-files-unreadable`, the engines' rig | The file is no longer refused for another reason. `invented-etag` still has no etags |
| The mark is set without the command's proof | The engines' rig, both cases of `compare`, `proxy-listing-skips-keys-when-listeners-go-unready`, `connector-is-torn-long-after-the-mark` | A refused mark would end the case before its fault |
| The mirror and the archiver share the wrong clock | `verify-proves-month-that-archive-doubts` | It still requires that the archive doubts the month |
| The voter is upgraded too | `conversion-needs-more-than-200-mib` | The listener has the same store, room and time |
| The added voter may lead | `deposed-leader-confirms-removal-that-never-happens` | It only widens the search for a leader |
| Cut connections poll every 30 s | `voter-lead-reports-a-handover-that-failed` | No cut ever ends in it |
| `--bridged` | `archive-cannot-take-first-entries-from-a-kept-log` | An added form. The plain one is unchanged |

## The mark, from 0.7.0

[JSON no longer marks a bucket that exists](bugs/programs-mark-buckets-without-a-proof.md).

- Cases that need a mark for their set-up make the bucket with it, or run `mark-for-stand-in` where the checkout has it.
- In the history rigs only Java callers set marks, as proved ones. Every caller still clears them. Those rigs were not run again.
- For four cases in front of a store with its own index, the unproved mark is the bug. They still ask over JSON, and hold only if the refusal names the proof and leaves the bucket unmarked. Their controls reach their checks as before.
