#!/usr/bin/env python3
"""Measures a build at its limits: the writes that a listener follows, and its reads while it is cold.

It uses the clusters of full_size.py, with the same needs, and each build's own generator and client.
Each row starts from a copy of the prepared stores, so an overload does not spoil the next row.

  prepare        make the stores of the rows that follow, all at once, and measure nothing
  four:RATE      a four-core listener follows that many of iceberg's writes a second, beside 50,000 reads/s
  two:RATE       a two-core listener does, beside 20,000
  cluster:RATE   as 'four', but the voters have as little memory as the listener
  cold           1,536 lone callers at a two-core listener that has just started, beside the mix's writes.
                 Then it is killed under 20,000 batched reads/s, and started 15 s later

The three voters of a row of writes share 18 cores. Times are in ms, unless they say otherwise.
"""

import argparse
import csv
import math
import os
import shutil
import signal
import sys
import time
import traceback
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

from full_size import Study, costs, describe, options_parser, time_since
from full_size_cluster import Cluster, Generator, Layout
from study import cluster_id, say
from tables_part import cores, ms, stolen_seconds

WRITE_WARM_UP, WRITE_SECONDS = 15, 25
AWAY_SECONDS, AWAY_READS, AWAY_RUN_SECONDS = 15, 20_000, 32
# The listener's cores, the reads a second beside the writes, and whether the voters have little memory.
WRITE_ROWS = {"four": (4, 50_000, False), "two": (2, 20_000, False), "cluster": (4, 50_000, True)}
WORKLOADS = dict.fromkeys(WRITE_ROWS, "iceberg") | {"cold": "mix"}


def link_or_copy(source: str, target: str) -> None:
    (os.link if source.endswith((".run", ".sst")) else shutil.copy2)(source, target)


@contextmanager
def scratch_cluster(options: argparse.Namespace, workload: str) -> Iterator[Cluster]:
    """The last row's logs stay in the folder 'scratch'."""
    folder = options.folder / "scratch"
    shutil.rmtree(folder / workload, ignore_errors=True)
    shutil.copytree(options.folder / workload, folder / workload, copy_function=link_or_copy)
    os.sync()
    # By the last copy's start marks, the voters would know that these folders are old.
    for mark in Path("/dev/shm").glob(f"quarry-meta-*/{cluster_id(folder / workload)}.*"):
        mark.unlink()
    with closing(Cluster(argparse.Namespace(**vars(options) | {"folder": folder}), workload)) as cluster:
        cluster.bench, cluster.voter_arguments = cluster.quarry, ["--moved"]
        yield cluster


def writes(cluster: Cluster, row: str, rate: int) -> Iterator[str]:
    listener_cores, reads, capped = WRITE_ROWS[row]
    options = cluster.options
    cluster.serve(layout=Layout(range(listener_cores), [range(4, 22)] * 3, range(22, 24), capped))
    listener = cluster.first
    with closing(Generator(cluster, cores(24, 31), "--writes", int(rate * options.rate_times), "--steady",
                           "--threads", 2, "--ledgerview", cluster.database)) as generator:
        generator.begin(int(reads * options.rate_times), WRITE_WARM_UP, options.seconds or WRITE_SECONDS)
        gauges = "staleness_seconds", "merge_backlog_ratio"
        before, first = cluster.counters(), listener.metrics(gauges)
        generator.await_line("Timing ends")
        used, last = cluster.counters() - before, listener.metrics(gauges)
        result = generator.result()
    seconds = used["seconds"]
    yield (f"{row}:{rate} did {result['writesPerSecond']}, failed {result['failedWrites']}w"
           f" {result['failed'] - result['failedWrites']}r; p99 r {ms(result['readP99Ms'])}"
           f" w {ms(result['writeP99Ms'])} lag {ms(result['ledgerviewLagP99Ms'])};"
           f" stale {first[0]:.1f}>{last[0]:.1f} s, backlog {first[1]:.2f}>{last[1]:.2f};"
           f" listener {used['reads_total'] / seconds:.0f} r/s, {used['cpu_seconds_total'] / seconds:.2f}"
           f" cores, merges {used['merge_cpu'] / seconds:.2f}; voters {used['voters_cpu'] / seconds:.1f}")


def cold(cluster: Cluster) -> Iterator[str]:
    study = Study(cluster, [])
    study.serve()
    try:
        steps = [(rate, study.lone_step(rate)) for rate in (20_000, 25_000, 30_000, 40_000)]
        peak = study.lone_step(100_000)
        yield (f"lone {', '.join(f'{rate // 1000}k {describe(step)}' for rate, step in steps)};"
               f" peak {peak.per_second('answers'):.0f} {costs(peak)}")
        study.step(AWAY_READS, 2, "--steady")
        assert study.generator
        yield away(cluster, study.generator, study.scaled(AWAY_READS))
    finally:
        study.end_generator()


def away(cluster: Cluster, generator: Generator, reads: int) -> str:
    generator.begin(reads, 1, AWAY_RUN_SECONDS)
    began = time.monotonic()
    time.sleep(1)
    cluster.first.stop(kill=True)
    time.sleep(AWAY_SECONDS)
    cluster.first.last_start()
    ready = cluster.first.await_metric("ready")
    serving_from = math.floor(time.monotonic() - began)
    result = generator.result()
    generator.process.communicate()  # The timeline is written after the result.
    with open(cluster.folder / "timeline.csv") as file:
        slowest = [float(second["read_max_ms"]) for second in csv.DictReader(file)]
    return (f"away: ready after {ready:.1f} s; slowest read {ms(max(slowest[serving_from:]))} from then,"
            f" {ms(max(slowest[:serving_from]))} before; failed {result['failed']}")


def main() -> None:
    parser = options_parser(__doc__)
    options = parser.parse_args()
    rows = [word.partition(":") for word in options.rows if word != "prepare"]
    for row, _, rate in rows:
        if row not in WORKLOADS or rate.isdigit() != (row in WRITE_ROWS):
            parser.error(f"{row} is no row, or its rate is wrong")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda workload: Study(Cluster(options, workload), []).prepare(),
                         {WORKLOADS[row] for row, _, _ in rows}))
    if "prepare" in options.rows:
        return
    began, stolen, broke = time.monotonic(), stolen_seconds(), False
    summary: list[str] = []
    for row, _, rate in rows:
        try:
            with scratch_cluster(options, WORKLOADS[row]) as cluster:
                for line in writes(cluster, row, int(rate)) if rate else cold(cluster):
                    say(line)
                    summary.append(line)
        except Exception as error:  # Whatever went wrong, the other rows' figures are still wanted.
            traceback.print_exc()
            summary.append(f"{row} BROKE OFF: {str(error)[-200:]}")
            broke = True
    print(f"== {options.build.name}: {options.keys / 1e6:g} million keys, {time_since(began, stolen)}"
          f"{', no wrong answer' * (not broke)}", *summary, sep="\n")
    sys.exit(broke)


if __name__ == "__main__":
    main()
