#!/usr/bin/env python3
"""Finds one listener's peak, offers it four times that for 30 s, and prints how it fared.

QUARRY names another build's command, from 0.3.0 on. The default cores assume a machine with 32.
The listener gets one core, since the generator cannot offer four times the peak of two.
If the listener has idle time during the surge, the generator may be the limit.
"""
import argparse
import csv
import json
import os
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from machines_host import QUARRY, sleep_until

# The shape of 'bench --workload overload'.
SURGE_FROM, SURGE_SECONDS, SURGE_FACTOR = 5, 30, 6

TIMES_THE_PEAK = 4
SECONDS_AFTER = 12

# A step of the search counts its last seconds, since the queues fill in the first.
STEP_SECONDS, COUNTED_SECONDS = 8, 5

# For the generator to start and connect.
NOTICE_SECONDS = 8


def total_at(nodes, role, metric="reads_total"):
    total = 0.0
    for node in nodes:
        if node["role"] == role:
            url = "http://" + node["http"].removeprefix("http://") + "/metrics"
            with urllib.request.urlopen(url, timeout=60) as page:
                rows = [line.split() for line in page.read().decode().splitlines() if line]
            total += sum(float(row[1]) for row in rows if row[0] == "quarry_meta_" + metric)
    return total


def bench(args, *options):
    command = ["taskset", "-c", args.generator_cores, QUARRY, "bench", "--dir", args.dir,
               "--keys", args.keys, *options]
    with open(args.dir / "bench.log", "a") as log:
        return subprocess.Popen([str(word) for word in command], stdout=log, stderr=log,
                                env={**os.environ, "QUARRY_META_JAVA_OPTS": args.generator_flags})


def finish(args, generator):
    if generator.wait():
        sys.exit(f"the generator failed; see {args.dir}/bench.log")


def surge(args, options, nodes, offered, counted, seconds):
    """Returns the answers a second in the counted range of seconds, and the generator's timeline."""
    timeline = args.dir / f"{offered}-for-{seconds}.csv"
    start = int(time.time()) + NOTICE_SECONDS
    generator = bench(args, "--workload", "overload", "--reads", offered // SURGE_FACTOR,
                      "--writes", args.writes, "--start-at", start, "--warm-up", args.warm_up,
                      "--seconds", seconds, "--timeline", timeline, "--threads", args.threads, *options)
    try:
        samples = []
        for second in (counted.start, counted.stop):
            sleep_until(start + args.warm_up + second)
            samples.append((total_at(nodes, "listener"), time.time(),
                            total_at(nodes, "listener", "cpu_seconds_total")))
        finish(args, generator)
    finally:
        generator.kill()
    with open(timeline) as file:
        rows = [{name: float(cell) for name, cell in row.items()} for row in csv.DictReader(file)]
    # The generator counts a late answer in the second when it was due, and the voters' answers too.
    # The listener counts some reads that it then refuses. So the lower figure is the nearer.
    reads, elapsed, cpu = (last - first for first, last in zip(*samples))
    answered = min(statistics.mean(rows[second]["reads"] for second in counted), reads / elapsed)
    print(f"offered {offered:,} reads/s, and {answered:,.0f} were answered;"
          f" the listener used {cpu / elapsed:.2f} cores", flush=True)
    return answered, rows


def find_peak(args, options, nodes):
    end = SURGE_FROM + STEP_SECONDS
    offered, peak = args.reads, 0
    while True:
        answered, _ = surge(args, options, nodes, offered, range(end - COUNTED_SECONDS, end), end + 1)
        peak = max(peak, answered)
        if answered < 0.9 * offered:
            if offered == args.reads:
                sys.exit("the first step must be below the peak, so give a lower --reads")
            return round(peak)
        offered = offered * 3 // 2


def seconds_to_recover(rows, limit_ms):
    """Counts to the start of five normal seconds, after which no read fails. None if there are none."""
    for second in range(len(rows) - 4):
        if (all(row["read_p99_ms"] <= limit_ms for row in rows[second:second + 5])
                and not any(row["read_failed"] for row in rows[second:])):
            return second
    return None


def measure(args, options, nodes):
    finish(args, bench(args, "--load-only"))
    peak = args.peak or find_peak(args, options, nodes)
    end = SURGE_FROM + SURGE_SECONDS
    at_voters = total_at(nodes, "voter")
    answered, rows = surge(args, options, nodes, TIMES_THE_PEAK * peak, range(SURGE_FROM, end),
                           end + SECONDS_AFTER)
    before = statistics.median(row["read_p99_ms"] for row in rows[:SURGE_FROM])
    limit = max(10, 2 * before)
    after = seconds_to_recover(rows[end:], limit)
    print(f"Reads at voters: {total_at(nodes, 'voter') - at_voters:,.0f}."
          f" Failed after the surge: {sum(row['read_failed'] for row in rows[end:]):,.0f}.")
    print(f"p99 in ms: {before:.1f} before; then", *(f"{row['read_p99_ms']:.0f}" for row in rows[end:]))
    print(f"Answers/s against the peak of {peak:,}: {answered / peak:.2f}")
    if any(row["read_failed"] for row in rows[:SURGE_FROM - 1]):
        sys.exit("reads failed before the surge too, so there is no normal p99")
    print(f"p99 normal again (within {limit:.0f} ms) after:", "never" if after is None else f"{after} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to 'bench'.",
                                     allow_abbrev=False)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--keys", type=int, default=5_000_000)
    parser.add_argument("--writes", type=int, default=20_000)
    parser.add_argument("--reads", type=int, default=150_000, help="where the search for the peak starts")
    parser.add_argument("--peak", type=int, help="skip the search")
    parser.add_argument("--warm-up", type=int, default=10)
    parser.add_argument("--threads", type=int, default=12,
                        help="the generator's, which it would choose for the rate before the surge")
    parser.add_argument("--voters", default="5")
    parser.add_argument("--generator-flags", default="-Xms12g -Xmx12g -Xmn9g")
    for part, cores in dict(voter="0-7", listener="8", ledgerview="10-11", generator="12-31").items():
        parser.add_argument(f"--{part}-cores", default=cores)
    args, options = parser.parse_known_args()
    args.dir.mkdir(parents=True, exist_ok=True)
    described = args.dir / "cluster.json"
    described.unlink(missing_ok=True)
    with open(args.dir / "up.log", "w") as log:
        up = subprocess.Popen([QUARRY, "up", "--dir", args.dir, "--voters", args.voters, "--listeners", "1",
                               "--voter-cores", args.voter_cores, "--listener-cores", args.listener_cores,
                               "--ledgerview-cores", args.ledgerview_cores], stdout=log, stderr=log)
    try:
        while not described.exists():
            if up.poll() is not None:
                sys.exit(f"the cluster did not start; see {args.dir}/up.log")
            time.sleep(0.2)
        measure(args, options, json.loads(described.read_text())["nodes"])
    finally:
        up.terminate()
        up.wait()


if __name__ == "__main__":
    main()
