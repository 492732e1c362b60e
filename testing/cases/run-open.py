#!/usr/bin/env python3
"""Runs the cases of open bugs, which open.txt lists, as tests that are expected to fail.

Run it as root, from the root of a built checkout. A case exits with 1 if its bug shows, and with 0 if not.
"""
import argparse
import collections
import os
import queue
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CORES_PER_CASE = 4
PORTS_PER_CASE = 200
SECONDS_PER_CASE = 600
ISOLATED = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]


def exit_code(case: Path, slot: int) -> tuple[int, str]:
    """Also gives the case's last line. SeaweedFS names files after its ports, so each slot has its own."""
    cores = sorted(os.sched_getaffinity(0), reverse=True)
    own = {cores[(slot * CORES_PER_CASE + i) % len(cores)] for i in range(CORES_PER_CASE)}
    env = os.environ | {"CASE_PORT": str(3000 + PORTS_PER_CASE * slot), "PYTHONDONTWRITEBYTECODE": "1",
                        "AWS_EC2_METADATA_DISABLED": "true"}
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(["taskset", "-c", ",".join(map(str, own)), *ISOLATED, case.resolve()],
                                   env=env, stdin=subprocess.DEVNULL, stdout=output, stderr=output,
                                   start_new_session=True)
        try:
            process.wait(SECONDS_PER_CASE)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
        output.seek(0)
        return process.wait(), "".join(output.read().strip().splitlines()[-1:])


def judge(line: str, slots: queue.SimpleQueue[int]) -> str:
    name, *marks = line.split()
    if not Path(name).exists():
        print(f"skipped {name}: it is not in this checkout", flush=True)
        return "skipped"
    slot, began = slots.get(), time.monotonic()
    code, last_line = exit_code(Path(name), slot)
    slots.put(slot)
    verdict = "shows" if code == 1 else "FIXED" if code == 0 and "timing" not in marks else "skipped"
    print(f"{verdict} {name} (exit {code}, {time.monotonic() - began:.0f} s): {last_line[:200]}", flush=True)
    return verdict


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 8))
    jobs = parser.parse_args().jobs
    listed = Path(__file__).with_name("open.txt").read_text().splitlines()
    slots: queue.SimpleQueue[int] = queue.SimpleQueue()
    for slot in range(jobs):
        slots.put(slot)
    with ThreadPoolExecutor(jobs) as pool:
        cases = [line for line in listed if line and not line.startswith("#")]
        count = collections.Counter(pool.map(lambda line: judge(line, slots), cases))
    print(f"Open bugs: {count['shows']} still show, and {count['skipped']} gave no verdict")
    if count["FIXED"]:
        sys.exit("The cases marked FIXED now hold. Give each a test, and remove it from open.txt.")


main()
