#!/usr/bin/env python3
"""Measures a build's listener with as much memory for each key as 16 GiB gives two billion keys.

It ends with a short summary. This checkout's generator drives every build, over TLS, beside 20,000
writes/s. The folder keeps an aged store for each workload, so give each build its own. It needs 32 idle
cores, and the right to make a memory cgroup under the current one, or under PARENT_GROUP.

  prepare        make the stores of the rows that follow, all at once, and measure nothing
  reads          short for: all own lone peak engines
  lone           the mix, with one read in flight on each of 1,536 connections, and no doubled second
  peak           the most that those connections get
  long           those connections for ten minutes, at 25,000 reads/s or as in long:RATE[,SECONDS]
  all            the mix from a batching client, over all keys
  own            the same over the listener's own twentieth
  engines        that workload, over all keys
  iceberg        random names, with half of the stats uniform and 40% of the writes deleting old keys
  writes         the same at 100,000 writes/s, beside 50,000 reads/s on a four-core listener, with three
                 voters that have as little memory, and Ledgerview. writes:RATE is another write rate
  audit          the listener's disk while it audits for two minutes, beside the writes
  fill           an empty listener copies the store from the first, beside the writes
  restart        the listener is killed and started again, beside the writes and 10,000 reads/s
  ledgerview     Ledgerview builds its totals beside the same traffic, and is then checked
  fleet, hot     twenty listeners with the mix; in 'hot', one small table takes 30% of the reads

A row of reads goes up through its rates until one misses, or down until one holds. ROW:RATE,RATE tries
just those. Each step shows thousands of reads/s, the read p99 in ms, and a ! if it missed a limit, with
the write p99 (w) or the failed requests (f) if they are why. The best step's costs follow: the
listener's CPU and disk pages for a read, merges included.
"""

import argparse
import os
import signal
import sys
import time
import traceback
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path

from full_size_cluster import FLEET, Cluster, Generator, Step
from study import say
from tables_part import CHECKOUT, cores, ms, stolen_seconds

CONNECTIONS = 1536
WRITES, AGEING_WRITES = 20_000, 50_000
# Putting iceberg's deleted keys back ages the store too.
KEYS_PER_AGEING_WRITE = {"mix": 5, "engines": 5, "iceberg": 7}
HOT_KEYS, HOT_SHARE = 50_000, 0.3
# The rate doubles in the sixteenth second. A new generator needs less warm-up than a new listener.
SECONDS, LONE_SECONDS, COLD_WARM_UP, NEW_GENERATOR_WARM_UP, WARM_UP = 17, 6, 40, 8, 2
# TLS records and lone reads are new code for the compiler.
LONE_WARM_UP = 16
MOST_STEPS = 6


@dataclass
class Ladder:
    """A row's generator threads, and its rates in thousands of reads a second."""

    threads: int
    first: int
    rates: tuple[int, ...]


LADDERS = {
    "lone": Ladder(4, 20, (5, 10, 15, 20, 25, 30, 35, 40, 50, 60, 70, 85, 100)),
    "all": Ladder(2, 40, (10, 20, 30, 40, 50, 65, 80, 100, 130, 160)),
    "own": Ladder(3, 90, (20, 40, 60, 90, 120, 160, 200, 250, 320)),
    "engines": Ladder(3, 8, (2, 4, 6, 8, 11, 14, 19, 25, 32)),
    "iceberg": Ladder(2, 20, (5, 10, 15, 20, 30, 40, 50, 65, 80)),
    "fleet": Ladder(6, 400, (400,)),
    "hot": Ladder(6, 400, (400,)),
}
WORKLOADS = dict.fromkeys([*LADDERS, "peak", "long", "audit", "fill", "restart", "ledgerview"], "mix") | {
    "engines": "engines", "iceberg": "iceberg", "writes": "iceberg"}


class Study:
    """The rows of one workload, on one running cluster."""

    def __init__(self, cluster: Cluster, summary: list[str]):
        self.cluster, self.options, self.workload = cluster, cluster.options, cluster.workload
        self.summary = summary
        self.generator: Generator | None = None
        self.is_warm = False
        self.totals: Counter[str] = Counter()

    def note(self, line: str) -> None:
        self.summary.append(line)
        say(line)

    def scaled(self, rate: float) -> int:
        return int(rate * self.options.rate_times)

    def prepare(self) -> None:
        """Ages the store by real writes, which works alike for every release."""
        cluster, done = self.cluster, self.cluster.folder / "prepared"
        if not done.exists():
            cluster.create()
            rate = self.scaled(AGEING_WRITES)
            seconds = self.options.keys // KEYS_PER_AGEING_WRITE[self.workload] // rate * self.options.age
            with closing(cluster):
                cluster.serve(measured=False)
                if seconds:
                    with closing(Generator(cluster, cores(0, 31), "--writes", rate, "--steady")) as writer:
                        writer.step(0, min(10, seconds), seconds)
                cluster.serve(measured=False)
                if cluster.first.metric("snapshot_received_bytes_total"):
                    raise RuntimeError("the listener fell behind the log, so its store is no longer aged")
            done.touch()
            say(f"prepared {self.workload}")

    def step(self, rate: int, seconds: int, *arguments: object, writes: int = WRITES) -> Step:
        """Keeps a warm generator for as long as its arguments stay the same."""
        words = ("--writes", self.scaled(writes), *arguments)
        warm_up = WARM_UP
        if not self.generator or self.generator.arguments != words:
            self.end_generator()
            self.generator = Generator(self.cluster, cores(18, 31), *words)
            warm_up = NEW_GENERATOR_WARM_UP if self.is_warm else COLD_WARM_UP
            warm_up = max(warm_up, LONE_WARM_UP) if "lone" in arguments else warm_up
        self.is_warm = True
        step = self.generator.step(self.scaled(rate), warm_up, self.options.seconds or seconds)
        self.cluster.settle()
        if writes == WRITES and not self.cluster.others:
            self.totals.update(step.used)
        return step

    def end_generator(self) -> None:
        if self.generator:
            self.generator.close()
            self.generator = None

    def serve(self, **shape: object) -> None:
        if self.cluster.shape not in (None, shape):
            self.end_generator()
            self.cluster.close()
            self.is_warm = False
        self.cluster.serve(**shape)

    def lone_step(self, rate: int, seconds: int = LONE_SECONDS) -> Step:
        return self.step(rate, seconds, "--protocol", "lone", "--connections", CONNECTIONS,
                         "--threads", LADDERS["lone"].threads, "--steady")

    def read_step(self, row: str, rate: int) -> Step:
        if row == "lone":
            return self.lone_step(rate)
        threads = ["--threads", LADDERS[row].threads]
        if row == "hot":
            rest = int((1 - HOT_SHARE) * rate)
            with closing(Generator(self.cluster, cores(18, 31), "--writes", 0, "--keys", HOT_KEYS)) as hot:
                hot.begin(self.scaled(rate - rest), 0, 999)
                return self.step(rest, SECONDS, *threads)
        owner = ["--owned-by", self.cluster.first.address] if row == "own" else []
        return self.step(rate, SECONDS, *threads, *owner)

    def climb(self, row: str) -> Iterator[tuple[int, Step]]:
        ladder = LADDERS[row]
        place, verdicts = ladder.rates.index(ladder.first), []
        while len(set(verdicts)) < 2 and len(verdicts) < MOST_STEPS and 0 <= place < len(ladder.rates):
            rate = 1000 * ladder.rates[place]
            step = self.read_step(row, rate)
            yield rate, step
            verdicts.append(step.held)
            place += 1 if step.held else -1

    def reads(self, row: str, *rates: int) -> None:
        self.serve(**({"fleet": True} if row in ("fleet", "hot") else {}))
        steps = [(rate, self.read_step(row, rate)) for rate in rates] or list(self.climb(row))
        held = [each for each in steps if each[1].held]
        rate, best = max(held, key=lambda each: each[0]) if held else min(steps, key=lambda each: each[0])
        tried = ", ".join(f"{self.scaled(each) / 1000:g}k {describe(step)}" for each, step in steps)
        busiest = ""
        if self.cluster.others:
            busiest = f", busiest {best.used['busiest'] * FLEET / best.used['reads_total']:.2f}x"
        self.note(f"{row} {self.scaled(rate) if held else 0} ({tried}) {costs(best)}{busiest}")

    def peak(self, offered: int = 100_000) -> None:
        self.serve()
        step = self.lone_step(offered)
        answered = step.per_second("answers")
        self.note(f"peak {answered:.0f}{' or more' * (answered > 0.9 * self.scaled(offered))} (refused"
                  f" {step.per_second('refused_reads_total'):.0f}/s,"
                  f" {step.result['writesPerSecond']} writes/s w{ms(step.result['writeP99Ms'])})"
                  f" {costs(step)}")

    def long(self, rate: int = 25_000, seconds: int = 600) -> None:
        self.serve()
        step = self.lone_step(rate, seconds)
        result = step.result
        self.note(f"long {self.scaled(rate)} for {step.used['seconds']:.0f} s: p50 {ms(result['readP50Ms'])}"
                  f" p99 {describe(step)} p99.9 {ms(result['readP999Ms'])} slowest {ms(result['readMaxMs'])};"
                  f" write p99 {ms(result['writeP99Ms'])}; {costs(step)}")

    def writes(self, rate: int = 100_000) -> None:
        self.serve(for_writes=True)
        step = self.step(50_000, 30, "--ledgerview", self.cluster.database, "--threads", 2, writes=rate)
        result = step.result
        self.note(f"writes {result['writesPerSecond']}/s: failed {result['failedWrites']} writes and"
                  f" {result['failed'] - result['failedWrites']} reads; p99 read {ms(result['readP99Ms'])}"
                  f" write {ms(result['writeP99Ms'])} lag {ms(result['ledgerviewLagP99Ms'])};"
                  f" cores: voters {step.per_second('voters_cpu'):.1f}"
                  f" listener {step.per_second('cpu_seconds_total'):.1f};"
                  f" {step.used['voters_pages'] / max(1, step.used['writes']):.2f} voter pages a write;"
                  f" reads/s: voters {step.per_second('voters_reads'):.0f}"
                  f" listener {step.per_second('reads_total'):.0f},"
                  f" refused {step.per_second('refused_reads_total'):.0f}")

    def audit(self) -> None:
        self.serve(auditing=True)
        self.is_warm, most = True, 0
        with ThreadPoolExecutor(1) as thread:
            writing = thread.submit(self.step, 0, 120, "--steady")
            while not writing.done():
                most = max(most, self.cluster.disk_bytes())
                time.sleep(1)
            writing.result()
        ended = "one ended" if self.cluster.first.metric("audited_index") else "none ended"
        self.note(f"audit {most / self.options.keys:.1f} bytes of disk a key at most; {ended}")

    def traffic(self) -> "closing[Generator]":
        self.serve()
        self.end_generator()
        return closing(Generator(self.cluster, cores(18, 31), "--writes", self.scaled(WRITES)))

    def restart(self) -> None:
        with self.traffic() as traffic, ThreadPoolExecutor(1) as thread:
            traffic.begin(self.scaled(10_000), 4, 40)
            ending = thread.submit(traffic.result)
            seconds = self.cluster.first.restart()
            self.note(f"restart: ready after {seconds:.1f} s; {ending.result()['failed']} calls failed")

    def ledgerview(self) -> None:
        with self.traffic() as traffic:
            traffic.begin(self.scaled(10_000), 4, 3600)
            began = time.monotonic()
            self.cluster.start_ledgerview(cores(14, 17))
            seconds = time.monotonic() - began
        result = self.step(10_000, SECONDS, "--ledgerview", self.cluster.database).result
        self.note(f"ledgerview built in {seconds:.0f} s; lag p99 {ms(result['ledgerviewLagP99Ms'])}")

    def fill(self) -> None:
        with self.traffic() as traffic:
            traffic.begin(self.scaled(10_000), 4, 999)
            size, seconds, ready = self.cluster.fill_another()
        self.note(f"fill {size / 1e6 / seconds:.0f} MB/s; ready {ready:.1f} s after its start")

    def measure(self, rows: list[str]) -> None:
        try:
            for word in rows:
                row, _, numbers = word.partition(":")
                arguments = [int(each) for each in numbers.split(",") if each]
                self.reads(row, *arguments) if row in LADDERS else getattr(self, row)(*arguments)
        finally:
            self.end_generator()
            self.cluster.close()
        if (writes := self.totals["writes"]) and self.totals["merge_cpu"]:
            disk = self.cluster.disk_bytes() / self.options.keys
            self.note(f"merges of {self.workload}: {self.totals['store_written_bytes_total'] / writes:.0f}"
                      f" bytes a write, {self.totals['merge_cpu'] / writes * WRITES:.2f} core;"
                      f" disk {disk:.1f} bytes a key")


def describe(step: Step) -> str:
    result = step.result
    why = f"w{ms(result['writeP99Ms'])}" * (result["writeP99Ms"] > 25)
    why += f"f{result['failed']}" * bool(result["failed"])
    return f"{ms(result['readP99Ms'])}{'' if step.held else '!'}{why}"


def costs(step: Step) -> str:
    reads = max(1, step.used["answers"])
    return (f"{1e6 * step.used['cpu_seconds_total'] / reads:.1f}us"
            f" {step.used['pages_read_total'] / reads:.2f}pg")


def time_since(began: float, stolen: float) -> str:
    """Says how much of it a virtual machine's host kept from the processors."""
    seconds = time.monotonic() - began
    share = (stolen_seconds() - stolen) / seconds / os.sysconf("SC_NPROCESSORS_ONLN")
    return f"{seconds:.0f} s, {share:.1%} stolen"


def add_step_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seconds", type=int, help="of each step; default: 6 to 30")
    parser.add_argument("--pool-times", type=float, default=1, help="20 makes the store fit")
    parser.add_argument("--rate-times", type=float, default=1, help="0.1 rehearses on a small machine")


def options_parser(description: str) -> argparse.ArgumentParser:
    def absolute(path: str) -> Path:
        return Path(path).resolve()

    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=absolute)
    parser.add_argument("rows", nargs="+", metavar="row")
    parser.add_argument("--build", type=absolute, default=CHECKOUT, help="a built checkout; default: this")
    parser.add_argument("--keys", type=int, default=50_000_000)
    parser.add_argument("--no-age", dest="age", action="store_false",
                        help="leave ageing to the build's own 'bench create', which saves 6 s a million keys")
    parser.add_argument("--fresh", action="store_true", help="pass that to 'bench create', since 0.6.0")
    parser.add_argument("--voter-data", type=absolute, help="another folder for the voters, such as a tmpfs")
    parser.add_argument("--base-port", type=int, default=7100, help="the first of 300, for a new folder")
    add_step_options(parser)
    return parser


def parse_options() -> argparse.Namespace:
    parser = options_parser(__doc__)
    options = parser.parse_args()
    options.rows = [row for word in options.rows
                    for row in ("all own lone peak engines" if word == "reads" else word).split()]
    if unknown := [row for row in options.rows if row.partition(":")[0] not in [*WORKLOADS, "prepare"]]:
        parser.error(f"no row is called {unknown[0]}")
    return options


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    summary: list[str] = []
    rows = [row for row in options.rows if row != "prepare"]
    groups = [(workload, list(words))
              for workload, words in groupby(rows, lambda row: WORKLOADS[row.partition(":")[0]])]
    if "prepare" in options.rows:
        with ThreadPoolExecutor() as threads:
            list(threads.map(lambda each: Study(Cluster(options, each), summary).prepare(), dict(groups)))
        os.sync()
        return
    began, stolen, broke = time.monotonic(), stolen_seconds(), False
    for workload, words in groups:
        try:
            study = Study(Cluster(options, workload), summary)
            study.prepare()
            study.measure(words)
        except Exception as error:  # Whatever went wrong, the other rows' figures are still wanted.
            traceback.print_exc()
            summary.append(f"{workload} BROKE OFF: {str(error)[-200:]}")
            broke = True
    print(f"== {options.build.name}: {options.keys / 1e6:g} million keys, {time_since(began, stolen)}"
          f"{', no wrong answer' * (not broke)}", *summary, sep="\n")
    sys.exit(broke)


if __name__ == "__main__":
    main()
