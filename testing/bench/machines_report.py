"""Sums up the stretches of one run, from the results that machines.py left on each machine."""
import csv
import json
import statistics
import sys
from pathlib import Path


def describe(parser):
    parser.add_argument("folder", type=Path, help="holds every machine's results, at any depth")
    parser.add_argument("name")
    parser.add_argument("--stretch", nargs="+", default=[], metavar="LABEL:FROM:TO",
                        help="in timed seconds of the run; default: all of it")
    parser.add_argument("--shards", nargs="+", type=int, help="only these generators")
    parser.add_argument("--each-second", action="store_true")


def shard_of(path):
    return int(path.parent.name.removeprefix("generator-"))


def read_samples(folder, timed_from):
    """Returns each machine's samples by the run's second. A line cut by a crash is left out."""
    machines = {}
    for path in sorted(folder.rglob("seconds.jsonl")):
        samples = (json.loads(line) for line in path.read_text().splitlines() if line.endswith("}"))
        machines.setdefault(path.parent.name, {}).update(
            {sample["time"] - timed_from: sample for sample in samples})
    return machines


def read_notes(folder, file):
    """Returns each machine's name with each of its notes, once, however often they were gathered."""
    lines = {(path.parent.name, line) for path in folder.rglob(f"{file}.jsonl")
             for line in path.read_text().splitlines()}
    return [(name, json.loads(line)) for name, line in sorted(lines)]


def spread(values):
    ranked = sorted(values)
    places = {"least": 0, "p10": 0.1, "median": 0.5, "p90": 0.9, "p99": 0.99, "most": 1}
    return ", ".join(f"{label} {ranked[round(place * (len(ranked) - 1))]:.0f}"
                     for label, place in places.items() if ranked)


def rate(samples, name, begin, end):
    """Returns a counter's mean rise per second. A restart, which resets it, adds nothing."""
    seen = [(second, samples[second][name]) for second in range(begin, end + 1)
            if name in samples.get(second, {})]
    risen = sum(max(0, after[1] - before[1]) for before, after in zip(seen, seen[1:]))
    return risen / (seen[-1][0] - seen[0][0]) if len(seen) > 1 else 0


def latencies(timelines, kind, begin, end):
    seconds = list(zip(*timelines))[begin:end]

    def column(name, over_shards):
        return [over_shards(float(row[name]) for row in second) for second in seconds]

    p99s = column(f"{kind}_p99_ms", statistics.mean)
    return (f"{statistics.mean(column(kind + 's', sum)):8.0f}"
            f" {statistics.median(column(f'{kind}_p50_ms', statistics.mean)):6.1f}"
            f" {statistics.median(p99s):7.1f} {max(column(f'{kind}_max_ms', max)):7.0f}"
            f" {sum(column(f'{kind}_failed', sum)):6.0f}")


def busy(machines, role, begin, end):
    """Returns how busy each machine of a role was, in percent."""
    return [100 * (1 - rate(samples, "idle_ticks", begin, end) / ticks) for name, samples in machines.items()
            if name.startswith(role) and (ticks := rate(samples, "ticks", begin, end))]


def print_shares(machines, end):
    for name, samples in machines.items():
        if any(samples.get(second, {}).get("is_leader") for second in range(end)):
            print(f"Leader {name}: {rate(samples, 'peer_sent_bytes_total', 0, end) / 1e6:.2f} MB/s to nodes,"
                  f" {rate(samples, 'cpu_seconds_total', 0, end):.2f} cores,"
                  f" {rate(samples, 'OutSegs', 0, end):.0f} packets/s sent")
    reads = [rate(samples, "reads_total", 0, end) for name, samples in machines.items()
             if name.startswith("listener") and rate(samples, "ticks", 0, end)]
    print(f"Reads/s at {len(reads)} listeners, of which {sum(each < 1 for each in reads)} had none:",
          spread(reads))
    for role in ("listener", "generator"):
        print(f"% busy, {role}s: {spread(busy(machines, role, 0, end))}")


def load_of(machines, begin, end):
    voters = {name: samples for name, samples in machines.items() if name.startswith("voter")}
    leaders = sorted({(sample["term"], name) for name, samples in voters.items()
                      for second, sample in samples.items()
                      if begin <= second <= end and sample.get("is_leader")})
    megabits = " ".join(f"{rate(samples, 'peer_sent_bytes_total', begin, end) * 8e-6:.0f}"
                        for samples in voters.values())

    def busiest(role):
        return max(busy(machines, role, begin, end), default=0)

    strays = sum(rate(samples, "reads_total", begin, end) for samples in voters.values())
    return (f"{'>'.join(name.removeprefix('voter-') for _, name in leaders):8} {megabits:20} {strays:7.0f} "
            + "/".join(f"{busiest(role):.0f}" for role in ("voter", "listener", "generator")))


def waits(machines, begin, end):
    def total(name):
        return sum(rate(samples, name, begin, end)
                   for machine, samples in machines.items() if machine.startswith("listener"))

    timers = {"read": "read_seconds_%s", "of that, for its check": "check_seconds_%s"}
    timers.update({step: f'check_step_seconds_%s{{step="{step}"}}' for step in ("answer", "entry", "apply")})
    return "; ".join(f"{label} {1e3 * total(name % 'sum') / count:.2f}"
                     for label, name in timers.items() if (count := total(name % "count")))


def report(args, _):
    notes = list(args.folder.rglob(f"{args.name}.run.json"))
    if not notes:
        sys.exit(f"no run named {args.name} under {args.folder}")
    run = json.loads(notes[0].read_text())
    paths = {shard_of(path): path for path in args.folder.rglob(f"{args.name}.csv")}
    shards = args.shards or range(1, run["shards"] + 1)
    if missing := [shard for shard in shards if shard not in paths]:
        print(f"NO RESULT from generators {missing}: the figures leave them out")
    timelines = [list(csv.DictReader(paths[shard].read_text().splitlines()))
                 for shard in shards if shard in paths]
    length = min(map(len, timelines), default=0)
    machines = read_samples(args.folder, run["timed_from"])
    for name, bare in read_notes(args.folder, "bare"):
        if bare["start_at"] == run["timed_from"]:
            print(f"Bare trips from {name}: p50 {bare['p50_ms']}, p99 {bare['p99_ms']} ms")
    print_shares(machines, length)
    print(f"Mean waits at listeners, in ms: {waits(machines, 0, length)}")
    print("Percentiles are the median second's, in ms, averaged over the generators.")
    print(f"{'':16} {'reads/s    p50     p99 slowest failed':>38} {'writes/s    p50     p99 slowest failed'}"
          " leaders  voters' Mbit/s  reads at voters, busiest voter/listener/generator %")
    for stretch in args.stretch or [f"all:0:{length}"]:
        label, begin, end = stretch.rsplit(":", 2)
        begin, end = int(begin), min(int(end), length)
        parts = [(f"  {second}", second, second + 1) for second in range(begin, end) if args.each_second]
        for label, first, last in [(label, begin, end), *parts] if begin < end else []:
            print(f"{label:16} {latencies(timelines, 'read', first, last)}"
                  f" {latencies(timelines, 'write', first, last)} {load_of(machines, first, last)}")


def fill(args, _):
    machines = read_samples(args.folder, args.start_at)
    started = {name: note["time"] - args.start_at for name, note in read_notes(args.folder, "events")
               if note["event"] == "start" and note["due"] == args.start_at}
    ready = {name: min((second for second, sample in machines.get(name, {}).items()
                        if second >= 0 and sample.get("ready")), default=None) for name in started}
    print(f"{len(started)} started, after seconds: {spread(started.values())}")
    print(f"Ready after seconds: {spread(each for each in ready.values() if each is not None)}")
    print("Never ready:", " ".join(name for name, second in ready.items() if second is None) or "none")
