#!/usr/bin/python3
"""Checks the history in a folder that run.py wrote, and then that planted lies are caught.

The acknowledged writes are the truth. The change stream is checked against them, and decides only
whether a write in doubt took effect.
"""

import gc
import json
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from functools import reduce
from itertools import accumulate, pairwise
from math import inf
from operator import itemgetter, or_
from pathlib import Path

IN_DOUBT = "OutcomeUnknownException"
FAILURES = {"UnavailableException", IN_DOUBT, "PIN_LOST"}
first = itemgetter(0)


class History:
    def __init__(self, events):
        self.events = defaultdict(list)
        for event in events:
            self.events["call" if "outcome" in event else event["op"]].append(event)
        self.calls = sorted(self.events["call"], key=itemgetter("end"))
        self.answered = [call for call in self.calls if call["outcome"] == "ok"]
        self.timelines = defaultdict(list)
        for call in self.answered:
            self.apply(call.get("effects", {}), call.get("index"))
        self.settle_resends("ok")
        self.settle_doubts()
        self.settle_resends(IN_DOUBT)
        self.keys = sorted(self.timelines)

    def apply(self, effects, index):
        for key, value in effects.items():
            self.timelines[key].append((index, value))

    def settle_doubts(self):
        doubts = {
            key: call["effects"]
            for call in self.calls
            if call["outcome"] == IN_DOUBT
            for key in call.get("effects", {})
        }
        for entry in self.events["entry"] if doubts else []:
            for key, _, _ in entry["changes"]:
                if key in doubts and all(index < entry["index"] for index, _ in self.timelines[key]):
                    effects = doubts[key]
                    self.apply(effects, entry["index"])
                    for each in effects:
                        del doubts[each]

    def settle_resends(self, outcome):
        """Each lost attempt of an S3 put may have been applied, but never over a later put."""
        spare = {
            effect: call["spare"]
            for call in self.calls
            if call["outcome"] == outcome and call.get("spare")
            for effect in call["effects"].items()
        }
        logged = defaultdict(lambda: defaultdict(Counter))
        for entry in self.events["entry"] if spare else []:
            for key, _, after in entry["changes"]:
                if (key, after) in spare:
                    logged[key, after][entry["via"]][entry["index"]] += 1
        for (key, value), followers in logged.items():
            timeline = self.timelines[key]
            own = [position for position, (_, held) in enumerate(timeline) if held == value]
            if own:
                at = own[0]
                start = timeline[at - 1][0] if at else 0
                end = timeline[at + 1][0] if at + 1 < len(timeline) else inf
                further = reduce(or_, followers.values()) - Counter([timeline[at][0]])
                allowed = sorted(index for index in further.elements() if start < index <= end)
                indexes = sorted([timeline[at][0], *allowed[: spare[key, value]]])
                timeline[at:at + 1] = [(index, value) for index in indexes]

    def value(self, key, index):
        timeline = self.timelines.get(key, ())
        position = bisect_right(timeline, index, key=first)
        return timeline[position - 1][1] if position else None

    def rows(self, read):
        if "key" in read:
            keys = [read["key"]]
        else:
            last = read["got"][-1][0] if read.get("more") and read["got"] else read["prefix"] + "~"
            keys = self.keys[bisect_left(self.keys, read["prefix"]):bisect_right(self.keys, last)]
        suffix = read.get("suffix", "")
        return [
            [key, value] for key in keys if key.endswith(suffix) and (value := self.value(key, read["index"]))
        ]

    def changes(self):
        for key, timeline in self.timelines.items():
            before = None
            for index, after in timeline:
                if before or after:
                    yield index, key, before, after
                before = after


def size(value):
    return int(value.rpartition(":")[2]) if value else 0


def outcomes(history):
    return (
        call
        for call in history.calls
        if call["outcome"] not in FAILURES and call["outcome"] not in call.get("expected", ["ok"])
    )


def answers(history):
    for read in history.answered:
        if "got" in read and read["got"] != history.rows(read):
            yield read
        if "totals" in read:
            rows = history.rows(read)
            if read["totals"] != [len(rows), sum(size(value) for _, value in rows)]:
                yield read


def freshness(history):
    """A call's index covers all that anybody knew when it began, or one bound before that."""
    calls = [call for call in history.answered if "index" in call]
    ends = [call["end"] for call in calls]
    known = [0, *accumulate((call["index"] for call in calls), max)]
    for call in calls:
        floor = known[bisect_left(ends, call["start"] - call.get("boundMs", 0) * 10**6)]
        if call["index"] < floor + any(call.get("effects", {}).values()):
            yield floor, call


def sessions(history):
    seen = Counter()
    for read in history.answered:
        if read["op"] == "stale-stat":
            if read["index"] < seen[read["via"]]:
                yield read
            seen[read["via"]] = read["index"]


def streams(history):
    ends = {event["via"]: event["index"] for event in history.events["followed"]}
    for start in history.events["follow"]:
        entries = [entry for entry in history.events["entry"] if entry["via"] == start["via"]]
        yield from (("out of order", b) for a, b in pairwise(entries) if a["index"] >= b["index"])
        due = Counter(each for each in history.changes() if start["index"] < each[0] <= ends[start["via"]])
        for entry in entries:
            for change in entry["changes"]:
                due[(entry["index"], *change)] -= 1
                if due[(entry["index"], *change)] < 0:
                    yield "unexplained", entry["index"], change
        yield from (("missing", change) for change in due.elements())


def views(history):
    """Open uploads add to the bytes, so a bucket with uploads has only a lower bound on them."""
    changes = sorted(history.changes(), key=first, reverse=True)
    uploads = {
        key.partition("/")[0]
        for call in history.calls
        if call["op"] == "complete-upload"
        for key in call["effects"]
    }
    objects, total = Counter(), Counter()
    for view in sorted(history.events["view"], key=itemgetter("index")):
        while changes and changes[-1][0] <= view["index"]:
            _, key, before, after = changes.pop()
            bucket = key.partition("/")[0]
            objects[bucket] += bool(after) - bool(before)
            total[bucket] += size(after) - size(before)
        for bucket in objects.keys() | view["rows"].keys():
            count, size_sum = view["rows"].get(bucket, (0, 0))
            if (
                count != objects[bucket]
                or size_sum < total[bucket]
                or (size_sum > total[bucket] and bucket not in uploads)
            ):
                yield bucket, objects[bucket], total[bucket], view


def writes_go_on(history):
    """No write of this release's Java client fails while only listeners are harmed.

    A busy machine excuses one that waited through a second in which that client ended no call, or nobody's
    write was answered. HTTP callers are left out, since they may have called the harmed listener.
    """
    java = [call for call in history.calls if call["via"] == "java"]
    lively = {call["end"] // 10**9 for call in java} & {
        call["end"] // 10**9 for call in history.answered if "effects" in call
    }
    failed = [call for call in java if "effects" in call and call["outcome"] in FAILURES]
    for fault, following in pairwise(history.events["fault"]):
        for call in failed if fault.get("onlyListeners") else []:
            waited = range(call["start"] // 10**9 + 1, call["end"] // 10**9)
            is_during = fault["start"] <= call["start"] and call["end"] <= following["start"]
            if is_during and lively.issuperset(waited):
                yield fault["what"], call


def lies(events):
    """Yields a name, the rule that must catch it, an event, and what replaces that event."""

    def last(**wanted):
        return next(
            (
                event
                for event in reversed(events)
                if event.get("outcome", "ok") == wanted.get("outcome", "ok")
                and all(event.get(k) if v is True else event.get(k) == v for k, v in wanted.items())
            ),
            None,
        )

    for via in ("java", "json", "s3", "proxy"):
        if read := last(op="list", via=via, got=True):
            yield f"{via} omits a key", answers, read, [read | {"got": read["got"][1:], "more": False}]
            yield f"{via} is stale", freshness, read, [read | {"index": 1, "got": []}]
    if read := last(op="stat", got=True):
        yield "wrong record", answers, read, [read | {"got": [[read["key"], "x:1"]]}]
    if read := last(op="pinned-glob", got=True):
        yield "ranges overlap", answers, read, [read | {"got": read["got"] + read["got"][-1:]}]
    if read := last(totals=True):
        yield "wrong totals", answers, read, [read | {"totals": [99, 0]}]
    if read := last(op="stale-stat"):
        yield "session goes back", sessions, read, [read | {"index": 1}]
    if read := last(op="probe", boundMs=True):
        yield "past the lag limit", freshness, read, [read | {"index": 1}]
    if write := last(outcome="QuotaExceeded"):
        yield "quota ignored", outcomes, write, [write | {"outcome": "ok"}]
    if write := last(op="put", via="java"):
        yield "refused write happened", streams, write, [write | {"outcome": "UnavailableException"}]
        yield "lost write", streams, write, [write, write | {"effects": {"lake/lost": "e:1"}}]
    if (write := last(op="put", via="s3", spare=0)) and (entry := last(op="entry", index=write["index"])):
        again = [[key, value, value] for key, value in write["effects"].items()]
        yield "one attempt is applied twice", streams, entry, [entry | {"changes": entry["changes"] + again}]
    if write := last(op="batch"):
        yield (
            "part of a batch",
            streams,
            write,
            [write | {"effects": write["effects"] | {"pond/lost": "e:1"}}],
        )
    if entry := last(op="entry", changes=True):
        yield "gap", streams, entry, []
        yield "repeat", streams, entry, [entry, entry]
    if fault := last(op="fault", onlyListeners=True):
        times = {"start": fault["start"], "end": fault["start"] + 1}
        put = {"op": "put", "via": "java", "effects": {}, "outcome": "UnavailableException"} | times
        yield "a listener fails a write", writes_go_on, fault, [fault, put]
    if view := last(op="view", rows=True):
        yield (
            "view counts twice",
            views,
            view,
            [view | {"rows": {b: [n + 1, s] for b, (n, s) in view["rows"].items()}}],
        )


def missed_lies(events, history):
    """Plants each lie in the start of the history, which is short enough to check many times."""
    indexes = sorted(call["index"] for call in history.answered if "index" in call)
    cut = indexes[min(len(indexes) - 1, 30_000)]
    start = [
        event | {"index": cut} if event["op"] == "followed" else event
        for event in events
        if event.get("index", 0) <= cut or event["op"] == "followed"
    ]
    honest = History(start)
    caught = {}
    for name, rule, victim, forged in lies(start):
        doctored = History(each for event in start for each in (forged if event is victim else [event]))
        caught[name] = len(list(rule(doctored))) > len(list(rule(honest)))
    missed = [name for name in caught if not caught[name]]
    print(f"planted lies: {len(caught)}, missed: {missed}")
    return len(missed)


def describe(history):
    """Prints the counts and the pauses, and returns the number of failed calls."""
    faults = history.events["fault"]
    origin = faults[0]["start"]
    times = [fault["start"] for fault in faults]
    print("answered:", dict(Counter(f"{call['via']} {call['op']}" for call in history.answered)))
    print(
        "refused:",
        dict(Counter(c["outcome"] for c in history.calls if c["outcome"] not in FAILURES | {"ok"})),
    )
    writes = Counter((call["end"] - origin) // 10**9 for call in history.answered if "effects" in call)
    rates = sorted(writes[second] for second in range(max(writes)))
    print(
        f"{len(history.calls)} calls, {writes.total()} writes "
        f"(a second: mean {sum(rates) // len(rates)}, median "
        f"{rates[len(rates) // 2]}, most {rates[-1]}), {len(history.events['view'])} views"
    )
    # A probe asks one node once, so its refusal is no failure.
    failed = [call for call in history.calls if call["outcome"] in FAILURES and call["op"] != "probe"]
    groups = defaultdict(list)
    for call in failed:
        fault = faults[max(0, bisect_left(times, call["end"]) - 1)]["what"]
        groups[fault, call["via"], call["op"], call["outcome"]].append(call)
    for group, calls in groups.items():
        print(
            "failed:",
            len(calls),
            *group,
            f"at {(calls[0]['end'] - origin) / 1e9:.1f} s:",
            calls[0].get("message", "")[:160],
        )
    ends = defaultdict(list)
    for call in history.answered:
        if "boundMs" not in call and call["op"] not in ("probe", "changes"):
            ends[call["via"], "writes" if "effects" in call else "reads"].append(call["end"])
    for kind, each in sorted(ends.items()):
        gaps = sorted(((b - a) / 1e9, (a - origin) / 1e9) for a, b in pairwise([*each, times[-1]]))
        print(
            "pauses:",
            *kind,
            *(f"{gap:.1f} s from {at:.1f} s;" for gap, at in gaps if gap >= min(10, gaps[-1][0])),
        )
    return len(failed)


def check(folder, may_fail=True):
    gc.disable()
    events = [json.loads(line) for file in sorted(Path(folder).glob("*.jsonl")) for line in file.open()]
    history = History(events)
    failed = describe(history)
    violations = 0
    for rule in (outcomes, answers, freshness, sessions, streams, views, writes_go_on):
        found = list(rule(history))
        violations += len(found)
        for each in found[:5]:
            print(f"VIOLATION of {rule.__name__} ({len(found)} in all): {str(each)[:600]}")
    missed = missed_lies(events, history)
    print(f"{violations} violations, {failed} failed calls")
    return not violations and not missed and (may_fail or not failed)


if __name__ == "__main__":
    sys.exit(not check(sys.argv[1]))
