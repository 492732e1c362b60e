#!/usr/bin/env python3
"""Runs pinned.sh at each rate of writes, and prints which threads were busy in the doubled second.

Threads are shown as the percentage of a core that they ran, +that they waited for one, and their
number if several share a name. The settings of pinned.sh apply, READS changes the 50,000
reads a second, and OPTIONS is passed on to 'bench'.
RATE:WORKLOAD runs that workload while the voters' tables are dropped from the page cache ten times a
second, so that old records come from the disk.
Usage: testing/bench/writes.py FOLDER KEYS RATE...
"""

import contextlib
import json
import os
import re
import subprocess
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path

from tables_part import latencies

READS = int(os.environ.get("READS", 50_000))
WARM_UP = 8
DOUBLED_SECOND = 15
LEAST_PERCENT = 12

Times = dict[str, tuple[str, int, int]]


def thread_times(pid: int) -> Times:
    """Returns each thread's name, and the nanoseconds for which it has run and waited to run."""
    times = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            ran, waited, _ = map(int, (task / "schedstat").read_text().split())
            name = re.sub(r"[-#: \d]+$", "", (task / "comm").read_text().strip())
            times[task.name] = name, ran, waited
        except (FileNotFoundError, ProcessLookupError):
            pass
    return times


def busy(before: Times, after: Times) -> str:
    groups = defaultdict(list)
    for task, (name, ran, waited) in after.items():
        _, had_run, had_waited = before.get(task, (name, 0, 0))
        if ran - had_run > 1e6:
            groups[name].append(((ran - had_run) / 1e7, (waited - had_waited) / 1e7))
    rows = sorted(((*map(sum, zip(*each)), len(each), name) for name, each in groups.items()), reverse=True)
    shown = (f"{name[:11]} {ran:.0f}+{waited:.0f}" + (f"x{count}" if count > 1 else "")
             for ran, waited, count, name in rows if ran >= LEAST_PERCENT)
    return f"{sum(row[0] for row in rows):.0f}: " + ", ".join(shown)


def child_running(parent: int, word: str) -> int:
    return int(subprocess.check_output(["pgrep", "-P", str(parent), "-f", word]).split()[0])


def doubled_second(folder: Path, script: int) -> list[str]:
    """Call it as the warm-up begins."""
    begins = time.time() + WARM_UP + DOUBLED_SECOND
    pids = {node["id"]: node["pid"] for node in json.loads((folder / "cluster.json").read_text())["nodes"]}
    pids["generator"] = child_running(script, "Main bench")
    pids["ledgerview"] = child_running(child_running(script, "Main up"), "ledgerview run")
    time.sleep(max(0, begins - time.time()))
    before = {name: thread_times(pid) for name, pid in pids.items()}
    time.sleep(max(0, begins + 1 - time.time()))
    lines = {name: busy(before[name], thread_times(pid)) for name, pid in pids.items()}
    voters = sorted((name for name in lines if name.startswith("voter")),
                    key=lambda name: int(lines[name].split(":")[0]))
    shown = (voters[-1], voters[0], "listener-1", "ledgerview", "generator")
    return [f"  {name} {lines[name]}" for name in shown]


def uncache_tables(folder: Path, ended: threading.Event) -> None:
    os.sync()
    while not ended.wait(0.1):
        for path in folder.glob("voter-*/**/*.sst"):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as table:
                os.posix_fadvise(table.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def options(keys: str, step: str) -> str:
    rate, _, workload = step.partition(":")
    return (f"--keys {keys} --reads {READS} --writes {rate} --workload {workload or 'mix'}"
            f" --warm-up {WARM_UP} --seconds {DOUBLED_SECOND + 2} --json {os.environ.get('OPTIONS', '')}")


def main() -> None:
    folder, keys, steps = Path(sys.argv[1]), sys.argv[2], sys.argv[3:]
    runs = [options(keys, step) for step in steps]
    with subprocess.Popen([Path(__file__).with_name("pinned.sh"), folder, *runs],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as script:
        assert script.stdout
        step, threads, ended = "", [], threading.Event()
        for line in script.stdout:
            if line.startswith("Running "):
                step, ended = steps.pop(0), threading.Event()
                if ":" in step:
                    threading.Thread(target=uncache_tables, args=(folder, ended), daemon=True).start()
                threads = doubled_second(folder, script.pid)
            elif line.startswith('{"readsPerSecond"'):
                ended.set()
                print(step, latencies(json.loads(line)), *threads, sep="\n", flush=True)
            else:
                print(line, end="", file=sys.stderr, flush=True)
    sys.exit(script.returncode)


if __name__ == "__main__":
    main()
