"""What each part of tables.py is given: a build, a folder, processes that end with it, and a summary."""

import argparse
import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

BENCH = Path(__file__).resolve().parent
CHECKOUT = BENCH.parents[1]
CORES = 32
STOP_SECONDS = 20

# A rehearsal divides keys and rates by the first, and times by the second.
REHEARSAL_SIZE_DIVISOR, REHEARSAL_TIME_DIVISOR = 100, 8

interrupted = threading.Event()


class Failed(Exception):
    """A part cannot go on. The other parts can."""


def cores(first: int, last: int) -> str:
    """Wraps around where a rehearsal has fewer cores."""
    allowed = sorted(os.sched_getaffinity(0))
    return ",".join(map(str, sorted({allowed[core % len(allowed)] for core in range(first, last + 1)})))


def class_path(build: Path) -> str:
    return f"{build}/cli/target/lib/*:{build}/cli/target/lib/internal/*"


def thread_seconds(pid: int, threads: str) -> float:
    """The processor time of the living threads whose names begin with a match of this pattern."""
    nanos = 0
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if re.match(threads, (task / "comm").read_text()):
                nanos += int((task / "schedstat").read_text().split()[0])
    return nanos / 1e9


def stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


class Steal:
    """The share of the machine's processor time that its host has kept since this was made."""

    def __init__(self) -> None:
        self.began, self.stolen = time.monotonic(), stolen_seconds()

    def seconds(self) -> float:
        return time.monotonic() - self.began

    def __str__(self) -> str:
        share = (stolen_seconds() - self.stolen) / self.seconds() / os.sysconf("SC_NPROCESSORS_ONLN")
        return f"{share:.1%} stolen"


class Process:
    """A command in a process group of its own, whose output goes to a log."""

    def __init__(self, words: list[str], env: dict[str, str], log: Path, deadline: float):
        self.log, self.deadline = log, deadline
        with log.open("w") as out:
            self.child = subprocess.Popen(words, env=os.environ | env, stdin=subprocess.PIPE, text=True,
                                          stdout=out, stderr=out, process_group=0)

    def send(self, line: str) -> None:
        print(line, file=self.child.stdin, flush=True)

    def end_input(self) -> None:
        assert self.child.stdin
        self.child.stdin.close()

    def lines(self) -> Iterator[str]:
        """Yields each line as it comes. Fails if the command does, or if the part's time is up."""
        with self.log.open(errors="replace") as log:
            rest = ""
            while True:
                code = self.child.poll()
                *whole, rest = (rest + log.read()).split("\n")
                yield from whole
                if code == 0:
                    return
                if code or interrupted.is_set() or time.monotonic() > self.deadline:
                    how = f"ended with {code}" if code else "was cut short"
                    raise Failed(f"{self.log.name} {how}: {self.log.read_text(errors='replace')[-300:]}")
                time.sleep(0.02)

    def output(self) -> str:
        return "\n".join(self.lines())

    def await_line(self, pattern: str) -> re.Match:
        for line in self.lines():
            if found := re.search(pattern, line):
                return found
        raise Failed(f"{self.log.name} lacks '{pattern}'")

    def cpu_seconds(self, threads: str) -> float:
        return thread_seconds(self.child.pid, threads)

    def stop(self) -> None:
        """Waits for the whole group, since the next part may need its ports."""
        limit = time.monotonic() + STOP_SECONDS
        with contextlib.suppress(ProcessLookupError):
            if self.child.returncode is None:
                os.killpg(self.child.pid, signal.SIGTERM)
                while time.monotonic() < limit:
                    self.child.poll()
                    os.killpg(self.child.pid, 0)
                    time.sleep(0.05)
                os.killpg(self.child.pid, signal.SIGKILL)
        self.child.wait()


class Part(contextlib.ExitStack):
    """One measurement. Leaving its `with` block stops what it has started."""

    def __init__(self, name: str, options: argparse.Namespace):
        super().__init__()
        self.name, self.options = name, options
        self.build: Path = options.build
        self.quarry = self.build / "quarry-meta"
        self.logs: Path = options.folder / "logs" / f"{name}-{time.strftime('%d-%H%M%S')}"
        self.logs.mkdir(parents=True, exist_ok=True)
        self.deadline = time.monotonic() + options.limit
        self.summary: list[str] = []

    def size(self, full: int) -> int:
        return full // REHEARSAL_SIZE_DIVISOR if self.options.rehearse else full

    def seconds(self, full: int) -> int:
        return max(1, min(full, 60) // REHEARSAL_TIME_DIVISOR) if self.options.rehearse else full

    def kept(self, name: str) -> Path:
        """A folder that later runs find again."""
        return self.options.folder / name

    def scratch(self) -> Path:
        """A folder that goes when the part ends."""
        folder = self.logs / "scratch"
        folder.mkdir()
        self.callback(shutil.rmtree, folder, ignore_errors=True)
        return folder

    def start(self, log: str, on: str, *words: object, **env: object) -> Process:
        process = Process(["taskset", "-c", on, *map(str, words)],
                          {name: str(value) for name, value in env.items()},
                          self.logs / f"{log}.log", self.deadline)
        self.callback(process.stop)
        return process

    def run(self, log: str, on: str, *words: object, **env: object) -> str:
        return self.start(log, on, *words, **env).output()

    def note(self, line: str) -> None:
        self.summary.append(line)
        print(f"{time.strftime('%T')} {self.name}: {line}", file=sys.stderr)


def ms(value: float) -> str:
    return f"{value:.1f}" if value < 100 else f"{value:.0f}"


def outcome(result: dict) -> str:
    """Takes the figures of 'bench --json', as the next function does."""
    return f"failed {result['failed']} wrong {result['wrong']}"


def latencies(result: dict) -> str:
    def row(*names: str) -> str:
        return "/".join(ms(result[name + "Ms"]) for name in names)

    lag = f" lag {row('ledgerviewLagP99')}" if result["ledgerviewCompared"] else ""
    return (f"{'held' if result['withinLimits'] else 'MISSED'}"
            f" read {row('readP50', 'readP99', 'readP999', 'readMax')}"
            f" p99s {row('statP99', 'smallListP99', 'pageP99')}"
            f" write {row('writeP99')}{lag} {outcome(result)}")
