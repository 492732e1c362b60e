#!/usr/bin/env python3
"""Measures listeners that have as much memory for each key as 16 GiB gives two billion keys.

The pool, write buffers and runs shrink with the keys, so that the store has the same levels and
merges as at full size. Each listener's cgroup allows 8.6 bytes a key, or else its pool and the
least that a JVM needs. It needs the same rights as large.py. The folder keeps the keys.

  age          write until the levels above the base are as full as they will stay
  own:RATE     one listener, told of nineteen others, gets reads of its own ranges
  all:RATE     the same listener gets reads of all keys
  fleet:RATE   twenty listeners, each with a copy of the first one's store
  hot:RATE     the same, while one small table takes 30% of the reads
"""

import argparse
import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from study import QUARRY, Node, disk_bytes, run_on, say, study_parser

FULL_KEYS = 2_000_000_000
FLEET = 20
# The defaults in 16 GiB.
FULL_HEAP_MIB, FULL_POOL_MIB, FULL_BUFFER_MIB = 2048, 10_600, 192
LEAST_HEAP_MIB, RUNTIME_MIB = 256, 256
KEYS_PER_AGEING_WRITE = 5
HOT_KEYS, HOT_SHARE = 50_000, 0.3
COUNTERS = ("reads_total", "uncached_reads_total", "pages_read_total", "pages_fetched_total",
            "store_written_bytes_total", "cpu_seconds_total")


class Study:
    def __init__(self, options: argparse.Namespace):
        self.options = options
        share = options.keys / FULL_KEYS
        heap = max(LEAST_HEAP_MIB, int(FULL_HEAP_MIB * share))
        self.pool_mib = int(FULL_POOL_MIB * share * options.pool_times)
        options.least_mib = self.pool_mib + heap + RUNTIME_MIB
        self.divisor = f"-Dquarry.storeDivisor={max(1, round(heap / 10 / (FULL_BUFFER_MIB * share)))}"
        self.listener_flags = f"-Xmx{heap}m -Xms{heap}m {self.divisor}"
        self.voter = Node(options, "voter-1", 0, options.voter_cores)
        self.first = self.listener(1, options.listener_cores)
        self.others: list[Node] = []
        self.absent = 0

    def listener(self, number: int, cores: str) -> Node:
        node = Node(self.options, f"listener-{number}", number, cores)
        config = node.folder / "node.json"
        tuning = {"memoryBytes": self.pool_mib << 20, "logRetentionBytes": 16 << 20}
        config.write_text(json.dumps(json.loads(config.read_text()) | {"tuning": tuning}))
        return node

    def java(self, flags: str) -> dict[str, str]:
        extra = os.environ.get("QUARRY_META_JAVA_OPTS", "")
        return {"QUARRY_META_JAVA_OPTS": f"{flags} -Dquarry.absentListeners={self.absent} {extra}"}

    def create(self, keys: int, nodes: list[Node]) -> None:
        configs = [f"--config={node.folder}/node.json" for node in nodes]
        subprocess.run([QUARRY, "bench", "create", "--keys", str(keys), *configs],
                       env=os.environ | self.java(self.divisor), check=True)

    def load(self) -> None:
        if not (self.voter.data / "identity").exists():
            self.create(self.options.keys, [self.voter, self.first])

    def serve(self, absent: int) -> list[Node]:
        if absent != self.absent:
            self.stop()
            self.absent = absent
        self.voter.start(capped=False, env=self.java("-Xmx1g -Xms1g"))
        listeners = [self.first, *self.others]
        for node in listeners:
            node.start(env=self.java(self.listener_flags))
        for node in listeners:
            node.await_metric("ready")
            node.await_metric("kept_ranges", int(self.options.pool_times == 1))
        # A listener owns its ranges once it has loaded them, and the directory has said so.
        before = 0.0
        while 1.01 * before < (before := sum(node.metric("pool_used_bytes") for node in listeners)):
            time.sleep(3)
        return listeners

    def copy_first(self) -> None:
        """Runs never change, so the copies share them."""
        self.stop()
        self.others = [self.listener(number, self.options.fleet_cores) for number in range(2, FLEET + 1)]
        self.create(1, self.others)
        for node in self.others:
            for part in "state", "log":
                shutil.rmtree(node.data / part)
                shutil.copytree(
                    self.first.data / part, node.data / part,
                    copy_function=lambda a, b: (os.link if a.endswith(".run") else shutil.copy)(a, b))

    def bench(self, keys: int, *arguments: object) -> "subprocess.Popen[bytes]":
        return run_on(self.options.bench_cores, "bench", "--seeds", self.voter.address,
                      "--keys", keys, "--ledgerview", "none", *arguments)

    def measure(self, listeners: list[Node], rate: int, *arguments: object, hot_rate: int = 0) -> None:
        options = self.options
        if hot_rate:
            self.bench(HOT_KEYS, "--load-only").wait()
        start = int(time.time()) + options.setup_seconds
        common = ["--start-at", start, "--warm-up", options.warm_up, "--seconds", options.seconds,
                  *options.bench.split()]
        traffic = [self.bench(options.keys, "--reads", rate - hot_rate, "--writes", options.writes,
                              "--timeline", options.folder / "timeline.csv", *arguments, *common)]
        if hot_rate:
            traffic.append(self.bench(HOT_KEYS, "--reads", hot_rate, "--writes", 0, *common))
        samples = []
        for at in options.warm_up, options.warm_up + options.seconds:
            time.sleep(max(0, start + at - time.time()))
            with ThreadPoolExecutor(len(listeners)) as threads:
                samples.append(list(threads.map(lambda node: node.metrics(COUNTERS), listeners)))
        if any([each.wait() for each in traffic]):
            raise SystemExit("the benchmark failed")
        each = [[b - a for a, b in zip(*pair)] for pair in zip(*samples)]
        reads, waited, pages, fetched, written, cpu = map(sum, zip(*each))
        writes = len(listeners) * options.writes * options.seconds
        say(f"{reads:.0f} reads, of which {waited / reads:.2%} waited for a disk. Each took"
            f" {1e6 * cpu / reads:.1f} µs of CPU and {pages / reads:.4f} disk pages, applying included:"
            f" {fetched / reads:.4f} its own, and the rest {(pages - fetched) / max(1, writes):.3f} for each"
            f" write, for which merges wrote {written / 4096 / max(1, writes):.3f}."
            f" The busiest listener had {max(row[0] for row in each) * len(each) / reads:.2f} times"
            f" the mean, and the first uses {disk_bytes(self.first.data / 'state') / options.keys:.1f} bytes"
            " of disk a key")

    def step(self, step: str) -> None:
        say(f"== {step}")
        name, _, argument = step.partition(":")
        rate = int(argument or 0)
        if name in ("fleet", "hot"):
            if not self.others:
                self.copy_first()
                self.absent = 0
            self.measure(self.serve(0), rate, hot_rate=int(HOT_SHARE * rate) if name == "hot" else 0)
            return
        self.drop_others()
        listeners = self.serve(FLEET - 1)
        match name:
            case "age":
                seconds = min(3600, self.options.keys // KEYS_PER_AGEING_WRITE // 30_000 + 1)
                self.bench(self.options.keys, "--reads", 0, "--writes", 30_000, "--seconds", seconds).wait()
            case "own":
                self.measure(listeners, rate, "--owned-by", self.first.address)
            case "all":
                self.measure(listeners, rate)
            case _:
                raise SystemExit(f"no step is called {step}")

    def drop_others(self) -> None:
        while self.others:
            self.others[-1].stop(kill=True)
            shutil.rmtree(self.others.pop().folder)

    def stop(self) -> None:
        self.drop_others()
        self.first.stop()
        self.voter.stop()


def main() -> None:
    parser = study_parser(__doc__)
    parser.add_argument("--writes", type=int, default=20_000)
    parser.add_argument("--warm-up", type=int, default=30)
    parser.add_argument("--setup-seconds", type=int, default=15, help="for the generator to get ready")
    parser.add_argument("--pool-times", type=float, default=1, help="20 makes the store fit")
    parser.add_argument("--bench", default="", help="further options for the generator")
    parser.add_argument("--listener-cores", default="4-5")
    parser.add_argument("--bench-cores", default="6-13")
    parser.add_argument("--fleet-cores", default="14-31")
    options = parser.parse_args()
    study = Study(options)
    try:
        study.load()
        for step in options.steps:
            study.step(step)
    finally:
        study.stop()


if __name__ == "__main__":
    main()
