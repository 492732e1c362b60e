#!/usr/bin/env python3
"""Measures a build for the one-machine tables of docs/reference/performance.md, and ends with a summary.

It needs an idle machine with 32 cores and 128 GiB, Python 3.11, JDK 25 as JAVA_HOME, and what the
scripts that it runs need. Give each build its own folder, which keeps logs and loaded keys.
Parts run in order. Those that are joined by + run at once. A * marks those that need 0.4.0.

  keys            load the keys of 'number', which otherwise does so itself
  number:RATE     the mix with 20 million keys: go up from this rate until one misses, or down until
                  one holds. RATE:N stops after N rates. The build's own generator drives it
  steps:RATE...   the same at each of these rates, whether it holds or not
  long:RATE       the mix with 50 million keys, for ten minutes
  engines:RATE  * that workload with 10 million keys
  surge:RATE      surge.py, whose search for the peak starts at this rate
  costs           these at once, on separate cores, with TLS:
    mix, flat, long-keys, listings    CPU for a read, with this checkout's generator. The last is 'engines'
    own-mix                           the same with the build's own generator and client
    following                         a one-core listener's CPU outside its request loops and compiler
    client                            CPU for a typed call, and a new JVM's first stat
  peer            one run of the comparison with SOFAJRaft
  writes          the same run of this build alone, as far as its peak writes
  s3-cpu          the CPU rows of s3.sh, in turns with --earlier
  s3-number       the number of s3.sh. Add :RATE for each rate to try, in place of its own
  jobs          * testing/spark/benchmark
  bulk          * load and restore 30 million keys on 16 cores, three times each
  fill          * fill.py, three times
  followers     * listeners' cores and Ledgerview's lag, without and with 500 followers of quiet buckets

Times are in ms. 'read' is p50/p99/p99.9/maximum, 'p99s' are those of stats/small lists/pages, and
'write' and 'lag' are p99s. 'cores' are the busiest listener's/the generator's. 'stolen' is the share of
the machine's processor time that its host gave to others.
"""

import argparse
import json
import os
import re
import shutil
import signal
import sys
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import tables_tls
from study import disk_bytes
from tables_part import (BENCH, CHECKOUT, CORES, Part, Process, Steal, class_path, cores, interrupted,
                         latencies)

RATES = [12_500, 25_000, 50_000, 100_000, 200_000, 300_000, 400_000, 600_000, 800_000, 1_000_000]
NUMBER_KEYS = 20_000_000
COSTS = "mix+own-mix+listings+flat+long-keys+following+client"
EVERY_CORE = cores(0, CORES - 1)


def pinned(part: Part, folder: Path, *runs: str, **settings: str) -> Process:
    small = "--small" if part.options.rehearse else ""
    return part.start("pinned", EVERY_CORE, BENCH / "pinned.sh", folder, *runs, QUARRY=part.quarry,
                      UP_OPTIONS=f"{os.environ.get('UP_OPTIONS', '')} {small}",
                      VOTER_CORES=cores(0, 7), LEDGERVIEW_CORES=cores(14, 15), BENCH_CORES=cores(16, 31),
                      LISTENER_CORES=":".join(cores(first, first + 1) for first in (8, 10, 12)), **settings)


def traffic(part: Part, keys: int, reads: int, warm_up: int, seconds: int = 30) -> str:
    return (f"--keys {part.size(keys)} --reads {part.size(reads)} --writes {part.size(20_000)}"
            f" --warm-up {part.seconds(warm_up)} --seconds {part.seconds(seconds)} --json")


def results(part: Part, process: Process) -> Iterator[dict]:
    """Notes and yields the figures of each run of 'bench --json' in a process's output."""
    used, since = "", Steal()
    for line in process.lines():
        if line.startswith("Running"):
            since = Steal()
        elif line.startswith("Cores used") and (listeners := re.findall(r"listener-\d+ ([\d.]+)", line)):
            used = f" cores {max(listeners, key=float)}/{line.split()[-1]}"
        elif line.startswith('{"readsPerSecond"'):
            result = json.loads(line)
            part.note(f"{result['settings']['reads']} {latencies(result)}{used} {since}")
            yield result


def note_matches(part: Part, process: Process, pattern: str) -> None:
    """Notes the groups of each line that matches."""
    for line in process.lines():
        if found := re.search(pattern, line):
            part.note(" ".join(" ".join(filter(None, found.groups())).split()))


def keys(part: Part) -> None:
    pinned(part, part.kept("number"), f"--keys {part.size(NUMBER_KEYS)} --load-only").output()


def number(part: Part, rate: int, most: int = 3) -> None:
    place = RATES.index(rate)
    cluster = pinned(part, part.kept("number"), traffic(part, NUMBER_KEYS, rate, 25), "-")
    verdicts = []
    for result in results(part, cluster):
        verdicts.append(result["withinLimits"])
        place += 1 if verdicts[-1] else -1
        if len(set(verdicts)) == 1 and len(verdicts) < most and 0 <= place < len(RATES):
            cluster.send(traffic(part, NUMBER_KEYS, RATES[place], 12))
        else:
            cluster.end_input()


def steps(part: Part, first: int, *later: int) -> None:
    runs = [traffic(part, NUMBER_KEYS, first, 20), *(traffic(part, NUMBER_KEYS, rate, 8) for rate in later)]
    list(results(part, pinned(part, part.kept("number"), *runs)))


def long(part: Part, rate: int) -> None:
    heap = {} if part.options.rehearse else {"BENCH_JAVA_OPTS": "-Xms20g -Xmx20g -Xmn9g"}
    timeline = part.logs / "timeline.csv"
    cluster = pinned(part, part.scratch(),
                     f"{traffic(part, 50_000_000, rate, 30, 600)} --timeline {timeline}", **heap)
    list(results(part, cluster))
    note_matches(part, cluster,
                 r"(seed \d+)|^(\D+(?: +[\d,.]+){6,7})$|^((?:Entries|Longest|Answers|Ledgerview:).*)")
    seconds = [row.split(",") for row in timeline.read_text().splitlines()[1:]]
    late = sorted((row for row in seconds if float(row[4]) > 10), key=lambda row: -float(row[4]))
    part.note(f"{len(late)} seconds had a read p99 over 10. The worst: "
              + ", ".join(f"{row[4]} in second {row[0]}" for row in late[:5]))


def engines(part: Part, rate: int) -> None:
    run = traffic(part, 10_000_000, rate, 20) + " --workload engines"
    for result in results(part, pinned(part, part.scratch(), run)):
        part.note(f"{result['entriesPerSecond']} entries/s")


def surge(part: Part, rate: int) -> None:
    small = ["--peak", part.size(rate), "--voters", 1, "--generator-flags=-Xmx1g"]
    script = part.start("surge", EVERY_CORE, BENCH / "surge.py", part.scratch(), "--reads", rate,
                        "--keys", part.size(5_000_000), "--writes", part.size(20_000),
                        "--voter-cores", cores(0, 7), "--listener-cores", cores(8, 8),
                        "--ledgerview-cores", cores(10, 11), "--generator-cores", cores(12, 31),
                        *(small if part.options.rehearse else []), QUARRY=part.quarry)
    note_matches(part, script, "(.+)")


def comparison(part: Part, *systems: str) -> Process:
    return part.start("comparison", EVERY_CORE, part.build / "testing/comparison/run.sh", *systems, RUNS=1,
                      STEP_SECONDS=part.seconds(3), WARM_UP_SECONDS=part.seconds(18), TMPDIR=part.scratch(),
                      WRITE_RATE=part.size(20_000), VOTER_CORES=cores(0, 7), LOAD_CORES=cores(14, 25),
                      REPLICA_CORES=" ".join(cores(first, first + 1) for first in (8, 10, 12)))


def peer(part: Part) -> None:
    for line in comparison(part).lines():
        if found := re.match(r"== (\S+),|SCORE (.*)", line):
            part.note(found[1] or found[2].lower())


def writes(part: Part) -> None:
    part.note(comparison(part, "quarry-meta").await_line(r"PEAK_WRITES \d+")[0].lower())


def s3(part: Part, *rows: str, **settings: object) -> Process:
    return part.start("s3", cores(0, 15), BENCH / "s3.sh", *rows, BUILD=part.build, TMPDIR=part.scratch(),
                      KEYS=max(300_000, part.size(3_000_000)), WARM=part.seconds(20),
                      VOTER_CORES=cores(0, 1), LISTENER_CORES=cores(2, 3), PROXY_CORES=cores(4, 11),
                      LOAD_CORES=cores(12, 15), **settings)


def s3_cpu(part: Part) -> None:
    script = s3(part, "direct", "head", "list", "page", EARLIER=part.options.earlier or "", ROUNDS=3,
                ROUND=part.seconds(6))
    rounds: dict[str, list[str]] = {}
    for line in script.lines():
        if found := re.match(r"(\S+) .* cpu=([\d.]+)us", line):
            rounds.setdefault(found[1], []).append(f"{float(found[2]):.1f}")
            if "wrong=0 5xx=0 broken=0" not in line or "TO-QUARRY" in line:
                part.note(line)
        elif found := re.match(r"(.*, (\S+)): \S+ us, (\S+) of the first", line):
            part.note(f"{found[1]}: {' '.join(rounds.pop(found[2]))} us, x{found[3]}")


def s3_number(part: Part, *offered: int) -> None:
    rates = " ".join(str(part.size(rate)) for rate in offered)
    note_matches(part, s3(part, "number", RATES=rates, STEP=part.seconds(20)),
                 r"^(\d+ offered:|writes) .*?( \d+/s .*) ms ok=\d+( .*broken=\d+)(?:.*( TO-QUARRY=\d+))?"
                 r"|^(Reads a second.*)")


def jobs(part: Part) -> None:
    chosen = "du-flat" if part.options.rehearse else "plan du glob du-flat"
    script = part.start("spark", cores(16, 25), part.build / "testing/spark/benchmark", JOBS=chosen,
                        FLAT_FILES=part.size(1_000_000), TMPDIR=part.scratch())
    note_matches(part, script,
                 r"^(A TCP.*)|^(\S+ \S+ times as fast)|(\w+)FileSystem( .*?\)).*( first turn.*)")


def bulk(part: Part) -> None:
    folder, count = part.scratch(), part.size(30_000_000)
    inventory = part.start("inventory", EVERY_CORE, part.options.java_home / "bin/java", "-cp",
                           class_path(CHECKOUT), BENCH / "ShuffledInventory.java", folder, count, 32)
    part.run("create", EVERY_CORE, part.quarry, "bench", "create", "--keys", count,
             "--dir", folder / "source", "--voters", 1, "--listeners", 0)
    part.run("backup", EVERY_CORE, part.quarry, "backup", folder / "backup",
             "--data-dir", folder / "source/voter-1/data")
    inventory.output()
    for command, source in ("load", "manifest.json"), ("restore", "backup"):
        rates = []
        for _ in range(3):
            shutil.rmtree(folder / "new", ignore_errors=True)
            os.sync()
            began = time.monotonic()
            part.run(command, cores(0, 15), part.quarry, command, folder / source, "--scratch", folder,
                     "--dir", folder / "new", "--voters", 1, "--listeners", 1)
            rates.append(f"{count / 1e6 / (time.monotonic() - began):.2f}")
        disk = disk_bytes(folder / "new/listener-1/data/state") / count
        part.note(f"{command}: {' '.join(rates)} million keys/s; {disk:.1f} bytes a key on a listener")


PARTS: dict[str, Callable[..., None]] = {
    "keys": keys, "number": number, "steps": steps, "long": long, "engines": engines, "surge": surge,
    "mix": partial(tables_tls.read_cost, place=0, workload="mix", writes=20_000),
    "own-mix": partial(tables_tls.read_cost, place=1, workload="mix", writes=20_000, own_generator=True),
    "listings": partial(tables_tls.read_cost, place=2, workload="engines", reads=8000),
    "flat": partial(tables_tls.read_cost, place=3, workload="flat"),
    "long-keys": partial(tables_tls.read_cost, place=4, workload="long-keys", keys=1_000_000, reads=50_000),
    "following": tables_tls.following, "client": tables_tls.client,
    "peer": peer, "writes": writes, "s3-cpu": s3_cpu, "s3-number": s3_number, "jobs": jobs,
    "bulk": bulk, "fill": tables_tls.fill, "followers": tables_tls.followers,
}


def measure(options: argparse.Namespace, word: str) -> tuple[bool, str]:
    """Returns whether the part ran to its end, and its summary."""
    name, *numbers = word.split(":")
    part, ended = Part(name, options), True
    since = Steal()
    try:
        with part:
            PARTS[name](part, *map(int, numbers))
    except Exception as error:  # Whatever went wrong, the other parts' figures are still wanted.
        traceback.print_exc()
        part.note(f"BROKE OFF: {error!r}")
        ended = False
    return ended, "\n".join([f"[{name}, {since.seconds():.0f} s, {since}]", *part.summary])


def main() -> None:
    def absolute(path: str) -> Path:
        return Path(path).resolve()

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=absolute)
    parser.add_argument("parts", nargs="+", metavar="part")
    parser.add_argument("--build", type=absolute, default=CHECKOUT, help="a built checkout; default: this")
    parser.add_argument("--earlier", type=absolute, help="another, for s3-cpu")
    parser.add_argument("--limit", type=int, default=1200, help="seconds after which a part is cut short")
    parser.add_argument("--rehearse", action="store_true",
                        help="try the scripts at a small size on any cores. The figures mean nothing")
    options = parser.parse_args()
    groups = [word.replace("costs", COSTS).split("+") for word in options.parts]
    if unknown := [word for group in groups for word in group if word.split(":")[0] not in PARTS]:
        parser.error(f"no part is called {unknown[0]}")
    if "JAVA_HOME" not in os.environ:
        parser.error("set JAVA_HOME to a JDK 25")
    options.java_home = Path(os.environ["JAVA_HOME"])
    if options.rehearse:
        os.environ.setdefault("QUARRY_META_JAVA_OPTS", "-Xms256m -Xmx256m")
    elif len(os.sched_getaffinity(0)) < CORES:
        parser.error(f"this needs {CORES} cores, or --rehearse")
    for each in signal.SIGINT, signal.SIGTERM:
        signal.signal(each, lambda *_: interrupted.set())
    outcomes: list[tuple[bool, str]] = []
    for group in groups:
        if not interrupted.is_set():
            with ThreadPoolExecutor(len(group)) as threads:
                outcomes += threads.map(partial(measure, options), group)
    print(f"== {options.build.name}", *(summary for _, summary in outcomes), sep="\n")
    sys.exit(interrupted.is_set() or not all(ended for ended, _ in outcomes))


if __name__ == "__main__":
    main()
