# Recorded histories of 0.5.0

This check is model-run, by a model that wrote none of the code under test. No record showed a lost write, a stale read, or a view or bill that differed from the log, apart from known bugs of 0.4.0 during the upgrade.
Reading the code found one bug, which is fixed: [a put was made twice when the lead passed from 0.4.0](bugs/put-is-made-twice-across-an-upgrade.md).

## The runs

Runs 1 to 6 had five voters and three listeners with TLS, a mirror on SQLite, two on PostgreSQL, and the archiver, all on four cores.
The mixed load uses Java, JSON, S3, HTTP/2, HAProxy, streams, `watch` and `backup`, with the requests behind the known bugs (`--known-bugs`).
Run 6 is of `2df91815`, and the others are of `2df9d137`.

| Run | Load | Calls | Faults | Result |
|---|---|---|---|---|
| 1 | Mixed, with both releases' Java clients | 56,897 | A rolling upgrade from 0.4.0 of nodes, mirrors and the archiver | Held, with the excuses below. None of 22,733 Java writes during it failed |
| 2 | Mixed | 79,734 | Many handovers, three lost stores, a paused majority, full, old and empty disks, `voter replace`, expired sessions, readers left behind | Held |
| 3 | Mixed | 25,137 | Damaged voters and listeners, failed syncs, cuts, lost replies, killed leaders, a revocation, a PostgreSQL crash | Held. Its fast writer ended at once, by a mistake in the rig |
| 4 | Java puts, 13,200 a second and 22,500 at best | 1,854,409 writes, 170,125 reads | Damaged and old disks, paused and flapping leaders, late writes, a PostgreSQL crash, a hurt archiver | Held |
| 5 | Both in one record, at 3,900 puts a second and 8,600 at best | 453,299 writes, 66,813 reads, 13,888 mixed | Cuts, lost replies, killed leaders, a revocation, a hurt archiver, and damage to listeners that none came to notice | Held, with one stall of over 10 s |
| 6 | Mixed | 21,303 | Lost replies, late writes, a quorum's power cut, one-way cuts, wrong clocks, lost listeners, a killed mirror | Held |
| 7 | One writer, one voter and two listeners, with 93,000 keys of up to 1 KiB and 6,000 buckets | 3,762 comparisons | Three kills of listeners, one of which had a heap of 64 MiB | Held |

Run 7 was aimed at the listeners' thinned roots and bounded totals. We did not confirm that it reached either, and planted no lie in it.
Most faults ran once or twice on saturated cores, so a rare race would have been missed. No run sustained the required 20,000 writes a second, or reached routing by key range.

## The checker

- **It can fail.** It caught 37 of 37 lies planted in run 2, and 45 of 45 in run 6. The fast writer's own checker caught 7 of 7 in each of runs 4 and 5.
- **It does not guess the order of an entry's changes to settings.** Each setting has a set of possible values, and a read must find one of them.
- **It no longer excuses** a resent copy that names a later index.
- **Its model lacked a rule,** that a bucket inherits `objectModel` from an earlier one of its name. That gave 315 false alarms in run 2 and 93 in run 3. We judged the same records again with the rule, which in run 1 applies only under leaders of 0.5.0.
  It also lacked the new field `bodyOmitted`, so at first it stopped early in run 6, and missed seven lies there.
- **In run 1 it excuses 209 calls that a node of 0.4.0 may have served:** S3 copies, lists of etags, and filtered listings of folders. Without that it reports 28 retries with another answer or index, and one garbled listing. One of those retries was [a copy that was made twice](bugs/s3-retry-is-made-twice.md).

## The promises

"The record" means the answers under faults, for the requests that the load sends. It does not cover limits, messages or rarer options.

| Group | Checked by the record | Checked another way | Not checked |
|---|---|---|---|
| The requirements | B1–7, B9 | | B8, B10 |
| Guarantees | P1–7 | P7, by the case | P8–9 |
| Writes | W2–9, W11, W14–18 | | W1, W10, W12–13, W19 |
| Reads | R1–2, R4–6, R8–9 | R4–6, by run 7 | R3, R7, R10–17 |
| Membership | M1–3, M6, M11, M16–18, as recoveries that ended | | M4–5, M7–9, M12–15, M19–29 |
| Limits on callers | | | LC1–9 |
| Java client | C2–3, C5–8, C15 | | C1, C4, C9–14, C16–17 |
| JSON | J1, J9, J11 | | J2–8, J10 |
| S3, proxy | S3–8, S12–16, S19 | | S1–2, S9–11, S17–18, S20–27 |
| Change stream | CS1–4, CS9, CS11–12 | | CS5–8, CS10, CS13–16 |
| Ledgerview | L1–5, L12, L17 | L8, by `verify` on sound views | L6–7, L9–11, L13–15, L18–21 |
| Billing | BI1, BI6, BI12 | | BI2–5, BI7–11, BI13–17 |
| Backup | O1, O4, O8 | | O2–3, O5–7, O9–13 |
| Archive, in a folder | A1–2 | A4, by `--verify` on sound archives | A3, A5–16 |
| Import, export | | | I1–19 |
| Upgrade | U1's counterpart from 0.4.0 | | U1–12 as written |
| Credentials | K3–4, K6–7 | | K1–2, K5, K8–18 |
| Commands | CL1–2, on about 50 calls | | CL3–8 |
| Deploying | D6 for Java, D7–9 | | D1–5, D10–20 |
| Retries | RT1, RT5, and RT2 for a few minutes | RT1 and RT5, by the case | RT3–4, RT6–10 |
| Buckets | BK1–6, BK8 | BK1, by run 7 | BK7 |
| Blobs, uploads | CB1–4, CB6, MP2–7 | | CB5, CB7, MP1 |
| Totals, globs | LP1–2, LP4, LP6 | | LP3, LP5, LP7 |
| Clocks | T6 | | T1–5 |
| Hadoop, key ranges, containers | | | H1–8, KR1–7, HC1–6 |
