#!/usr/bin/env python3
"""Kills every listener under the mix, starts them again, and prints what failed and how soon they served.

It runs machines.py on one machine, with TLS. The default cores assume that this has 32.
Each TRIAL is one outage of the same cluster. It names the restarted listeners' command, and after commas
any flags for their JVMs.
"""
import argparse
import contextlib
import csv
import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from machines_host import HERE, HTTP, QUARRY, sleep_until, split, thread_seconds
from machines_report import rate, read_samples

CALM_SECONDS = 3


class Cluster:
    def __init__(self, args):
        self.args, self.cores = args, {}
        self.folders = argparse.Namespace(**{name: args.dir / name for name in ("plan", "data", "results")})
        ports = iter(range(7100, 8000, 10))
        self.roles = {role: [] for role in ("voters", "listeners", "generators")}
        for role, addresses in self.roles.items():
            for cores in getattr(args, role):
                addresses.append(f"127.0.0.1:{next(ports)}")
                self.cores[addresses[-1]] = cores
        words = [word for role, addresses in self.roles.items() for word in ("--" + role, *addresses)]
        subprocess.run([HERE / "machines.py", "plan", args.dir / "plan", "--keys", str(args.keys), *words],
                       check=True)

    def step(self, addresses, *words, **env):
        def at(address):
            command = ["taskset", "-c", self.cores[address], HERE / "machines.py", *map(str, words)]
            subprocess.run(command, env={**os.environ, **env, "MACHINES_AT": address}, check=True,
                           stdout=subprocess.DEVNULL)

        env.update({"MACHINES_" + name.upper(): folder for name, folder in vars(self.folders).items()})
        with ThreadPoolExecutor(len(addresses)) as pool:
            list(pool.map(at, addresses))


@contextlib.contextmanager
def fresh_cluster(args, roles=("voters", "listeners")):
    if args.dir.exists() and not (args.dir / "plan/plan.json").exists():
        sys.exit(f"{args.dir} is not from an earlier run")
    shutil.rmtree(args.dir, ignore_errors=True)
    args.dir.mkdir(parents=True)
    cluster = Cluster(args)
    try:
        cluster.step(cluster.roles["voters"], "create")
        started = [address for role in roles for address in cluster.roles[role]]
        cluster.step(started, "start")
        cluster.step(started, "ready")
        yield cluster
    finally:
        cluster.step(list(cluster.cores), "stop", "--all", "--kill")


def await_ready(args, number, started):
    """Returns the seconds until a listener listened and until it served, and its threads' time."""
    folder = args.dir / "data" / f"listener-{number}"
    port = int(split(json.loads((args.dir / "plan/plan.json").read_text())["listeners"][number - 1], HTTP)[1])
    log, listening = args.dir / "results" / folder.name / "node.log", None
    lives = log.read_text().count("is listening on")
    sleep_until(started)
    while time.time() < started + args.seconds:
        time.sleep(0.1)
        if listening is None and log.read_text().count("is listening on") > lives:
            listening = time.time() - started
        if listening and is_ready(port):
            pid = (folder / "node.pid").read_text().split()[0]
            return listening, time.time() - started, thread_seconds(pid)
    return listening or float("inf"), float("inf"), {}


def is_ready(port):
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{port}/readyz", timeout=5).status == 200
    except OSError:
        return False


def trial(cluster, name, launcher, *flags):
    args, generators, listeners = cluster.args, cluster.roles["generators"], cluster.roles["listeners"]
    start = int(time.time()) + 7
    timed = start + args.warm_up
    heal = timed + CALM_SECONDS + args.away
    length = CALM_SECONDS + args.away + args.seconds
    cluster.step(generators, "run", name, "--start-at", start, "--warm-up", args.warm_up, "--seconds", length,
                 "--reads", args.reads, "--writes", args.writes, QUARRY_META_JAVA_OPTS=args.generator_flags)
    cluster.step(listeners, "outage", "--kill-at", timed + CALM_SECONDS, "--heal-at", heal,
                 QUARRY=launcher, QUARRY_META_JAVA_OPTS=" ".join(flags))
    with ThreadPoolExecutor(len(listeners)) as pool:
        ready = sorted(pool.map(lambda n: await_ready(args, n + 1, heal), range(len(listeners))),
                       key=lambda each: each[1])
    cluster.step(generators, "wait", "--seconds", length + 60)
    results = args.dir / "results"
    with open(results / "generator-1" / f"{name}.csv") as file:
        rows = list(csv.DictReader(file))
    busiest = sorted(ready[len(ready) // 2][2].items(), key=lambda each: -each[1])[:7]

    def each_second(label, figure):
        print(label, *(f"{figure(second):.0f}" for second in range(0, len(rows), args.every)))

    print(name, launcher, *flags, "listened", *(f"{each[0]:.1f}" for each in ready),
          "ready", *(f"{each[1]:.1f}" for each in ready))
    print(*(f"{thread.removeprefix('thread_')[:6]} {seconds:.1f}" for thread, seconds in busiest), sep=", ")
    if args.every:
        each_second("k failed", lambda second: float(rows[second]["read_failed"]) / 1000)
        each_second("p99", lambda second: min(9999, float(rows[second]["read_p99_ms"])))
        voters = [own for at, own in read_samples(results, timed).items() if at.startswith("voter")]
        each_second("k at voters",
                    lambda second: sum(rate(own, "reads_total", second, second + 1) for own in voters) / 1000)
    for line in (results / "generator-1/bench.log").read_text().split(" per second ")[-1].splitlines():
        if re.match("all reads|writes|Ledgerview|Answers", line):
            print(" ".join(line.split()), end="; ")
    print(flush=True)
    cluster.step(listeners, "ready")


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("dir", type=Path, help="is emptied first")
    parser.add_argument("trials", nargs="*", metavar="TRIAL", default=[QUARRY])
    sizes = dict(keys=3_000_000, reads=60_000, writes=20_000, away=10, seconds=18, warm_up=16)
    for name, default in sizes.items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--every", type=int, default=0, metavar="SECONDS", help="print a timeline too")
    parser.add_argument("--voters", nargs="+", default=["0-3", "4-7", "8-11"], metavar="CORES")
    pairs = [f"{core}-{core + 1}" for core in range(12, 24, 2)]
    parser.add_argument("--listeners", nargs="+", default=pairs, metavar="CORES")
    parser.add_argument("--generators", nargs=1, default=["24-31"], metavar="CORES")
    parser.add_argument("--generator-flags", default="-Xms6g -Xmx6g")
    parser.add_argument("--no-ledgerview", action="store_true")
    args = parser.parse_args()
    with fresh_cluster(args) as cluster:
        if not args.no_ledgerview:
            cluster.step(cluster.roles["generators"], "ledgerview")
        for number, words in enumerate(args.trials):
            trial(cluster, f"run-{number}", *words.split(","))


if __name__ == "__main__":
    main()
