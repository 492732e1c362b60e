#!/usr/bin/env python3
"""Pauses and kills the leader under the mix, and prints the slowest requests and the successor's threads.

It runs machines.py on one machine, with TLS. The default cores assume that this has 32.
Each successor leads for the first time. Set QUARRY to measure another build.
"""
import argparse
import csv
import os
import signal
import time
from pathlib import Path

from machines_host import Machine, Metrics, sleep_until, thread_seconds
from restart import fresh_cluster

GAP_SECONDS = 8
AWAY_SECONDS = 3
PROFILED_SECONDS = 1.3
FAULTS = {"pause": signal.SIGSTOP, "kill": signal.SIGKILL}


def leader_of(voters):
    return next(voter for voter in voters if Metrics(voter).read().get("is_leader"))


def strike(voters, fault, due):
    """Returns the milliseconds that the successor's busiest threads ran for after the fault."""
    sleep_until(due - 1)
    leader = leader_of(voters)
    victim = leader.pid("node")
    others = {voter: pid for voter in voters if voter != leader and (pid := voter.pid("node"))}
    sleep_until(due)
    os.kill(victim, FAULTS[fault])
    before = {voter: thread_seconds(pid) for voter, pid in others.items()}
    sleep_until(due + PROFILED_SECONDS)
    after = {voter: thread_seconds(pid) for voter, pid in others.items()}
    sleep_until(due + AWAY_SECONDS)
    successor = leader_of(others)
    if fault == "pause":
        os.kill(victim, signal.SIGCONT)
    ran = {name: seconds - before[successor].get(name, 0) for name, seconds in after[successor].items()}
    busiest = sorted(ran, key=ran.get, reverse=True)[:5]
    return " ".join(f"{name.removeprefix('thread_')[:6]} {1000 * ran[name]:.0f}" for name in busiest)


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("dir", type=Path, help="is emptied first")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=["pause", "pause", "kill", "kill"])
    for name, default in dict(keys=3_000_000, reads=40_000, writes=20_000, warm_up=36).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    fours = [f"{core}-{core + 3}" for core in range(0, 20, 4)]
    parser.add_argument("--voters", nargs="+", default=fours, metavar="CORES")
    parser.add_argument("--listeners", nargs="+", default=["20-21", "22-23"], metavar="CORES")
    parser.add_argument("--generators", nargs=1, default=["24-31"], metavar="CORES")
    parser.add_argument("--generator-flags", default="-Xms4g -Xmx4g")
    args = parser.parse_args()
    with fresh_cluster(args) as cluster:
        generators, length = cluster.roles["generators"], GAP_SECONDS * len(args.faults)
        voters = [Machine(cluster.folders, address) for address in cluster.roles["voters"]]
        start = int(time.time()) + 7
        cluster.step(generators, "run", "run", "--start-at", start, "--warm-up", args.warm_up,
                     "--seconds", length, "--reads", args.reads, "--writes", args.writes,
                     QUARRY_META_JAVA_OPTS=args.generator_flags)
        threads = [strike(voters, fault, start + args.warm_up + GAP_SECONDS * number + 2)
                   for number, fault in enumerate(args.faults)]
        cluster.step(generators, "wait", "--seconds", 60)
    with open(args.dir / "results/generator-1/run.csv") as file:
        rows = list(csv.DictReader(file))
    for number, fault in enumerate(args.faults):
        seconds = rows[GAP_SECONDS * number:][:GAP_SECONDS]
        write, read, failed = (max(float(row[name]) for row in seconds)
                               for name in ("write_max_ms", "read_max_ms", "write_failed"))
        medians = "/".join(f"{float(row['write_p50_ms']):.0f}" for row in seconds[1:5])
        print(f"{fault}: write {write:.0f} read {read:.0f} failed {failed:.0f} p50 {medians};",
              threads[number])


if __name__ == "__main__":
    main()
