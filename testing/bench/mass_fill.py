#!/usr/bin/env python3
"""Starts a crowd of empty one-core listeners beside a few that serve, and prints how they filled.

It runs machines.py on one machine, with TLS and under writes. The default cores assume that this has 32.
Copies are slowed, and every newcomer now and then runs only in short turns. Set QUARRY for another build.
"""
import argparse
import math
import os
import random
import re
import signal
import statistics
import threading
import time
from pathlib import Path

from machines_host import Machine
from machines_report import read_samples
from restart import fresh_cluster, is_ready

TURN_SECONDS = 0.25
RUNNING_SHARE = 0.2
MEAN_CALM_SECONDS, MEAN_FIT_SECONDS = 10, 5


def stutter(pid, seed, done):
    dice = random.Random(seed)
    while not done.wait(dice.expovariate(1 / MEAN_CALM_SECONDS)):
        end = time.time() + dice.expovariate(1 / MEAN_FIT_SECONDS)
        while time.time() < end and not done.is_set():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(TURN_SECONDS * (1 - RUNNING_SHARE))
            os.kill(pid, signal.SIGCONT)
            time.sleep(TURN_SECONDS * RUNNING_SHARE)


def await_installs(crowd, began, limit_seconds):
    """Returns after how long each listener served, and stutters it until it has its copy."""
    served, copied = {}, {machine: threading.Event() for machine in crowd}
    for machine, done in copied.items():
        threading.Thread(target=stutter, args=(machine.pid("node"), machine.number, done)).start()
    while len(served) < len(crowd) and time.time() < began + limit_seconds:
        time.sleep(1)
        for machine in set(crowd) - set(served):
            if "installed the checkpoint" in machine.tail("node", 1 << 30):
                copied[machine].set()
                if is_ready(int(machine.address.split(":")[1]) + 1):
                    served[machine] = time.time() - began
    for done in copied.values():
        done.set()
    return sorted(served.get(machine, float("inf")) for machine in crowd)


def report(args, serving, crowd, began, seconds):
    samples = read_samples(args.dir / "results", int(began))
    copies = [re.findall(r"copies the checkpoint at (\d+) from \S+: (\d+)", machine.tail("node", 1 << 30))
              for machine in crowd]
    lost = sum(before != after for each in copies for before, after in zip(each, each[1:]))

    def total(machines, name):
        counts = [[sample.get(name, 0) for second, sample in samples[each.name].items() if second >= 0]
                  for each in machines]
        return sum(max(each) - each[0] for each in counts)

    again = sum(max(0, machine.tail("node", 1 << 30).count("goes on from") - 1) for machine in crowd)
    store = statistics.mean([int(each[-1][1]) for each in copies if each] or [1])
    outage = sum(not sample.get("ready") for machine in serving
                 for second, sample in samples[machine.name].items() if 0 <= second < seconds[-1])
    print(f"{sum(map(math.isfinite, seconds))} of {len(crowd)} served, and {again} logs began again;"
          f" median {statistics.median(seconds):.0f} s, last {seconds[-1]:.0f} s;"
          f" {len({copy for each in copies for copy in each})} checkpoints, {lost} given up;"
          f" {total(crowd, 'snapshot_received_bytes_total') / store / len(crowd):.2f} copies each;"
          f" the serving sent {total(serving, 'snapshot_sent_bytes_total') / store:.1f},"
          f" and were not ready for {outage} s together")


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("dir", type=Path, help="is emptied first")
    sizes = dict(keys=4_000_000, reads=2_000, writes=5_000, serving=8, warm_up=10, seconds=200)
    for name, default in sizes.items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--snapshot-rate", default="8MiB", help="of each listener")
    parser.add_argument("--voters", nargs="+", default=["0-1", "2-3", "4-5"], metavar="CORES")
    parser.add_argument("--listeners", nargs="+", default=[str(core) for core in range(8, 32) for _ in "ab"],
                        metavar="CORE", help="the serving ones come first")
    parser.add_argument("--generators", nargs=1, default=["6-7"], metavar="CORES")
    args = parser.parse_args()

    def start(addresses):
        cluster.step(addresses, "start", "--memory", "200MiB", "--log-retention", "16MiB",
                     "--snapshot-rate", args.snapshot_rate, QUARRY_META_JAVA_OPTS="-Xmx256m")
        return [Machine(cluster.folders, address) for address in addresses]

    with fresh_cluster(args, roles=["voters"]) as cluster:
        listeners = cluster.roles["listeners"]
        serving = start(listeners[:args.serving])
        cluster.step(listeners[:args.serving], "ready")
        cluster.step(cluster.roles["generators"], "run", "run", "--start-at", int(time.time()) + 7,
                     "--warm-up", args.warm_up, "--seconds", args.seconds + 30, "--reads", args.reads,
                     "--writes", args.writes, "--listeners", args.serving, QUARRY_META_JAVA_OPTS="-Xmx2g")
        time.sleep(args.warm_up + 4)
        began = time.time()
        crowd = start(listeners[args.serving:])
        seconds = await_installs(crowd, began, args.seconds)
        report(args, serving, crowd, began, seconds)


if __name__ == "__main__":
    main()
