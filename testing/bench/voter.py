#!/usr/bin/env python3
"""Measures the voter that large.py has loaded, with 8.6 bytes of memory for each key.

Each step restarts it cold, and runs 20,000 writes a second. It needs a C compiler, and the same
right as large.py to make a memory cgroup.

  mix        the mix's writes
  cold       overwrites and deletes of loaded keys, chosen uniformly
  slow       the same, with 1 ms added to every disk read
  stall      the mix's writes, while a read for another client's write stalls for 500 ms
  stray      the mix with --reads, and no listener to take them
  audit      the mix's writes, until an audit has ended
  backup     the mix's writes, during a backup. The backup is not kept, and needs little room
  unordered  the mix's writes, while --more-keys are loaded in no order. A stat waits for the apply
             step, so the slowest stat bounds the longest pause in applying
"""

import argparse
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from study import Node, run_on, say, study_parser

NEVER_MS = 10**12
STALL_ETAG = "Zq7Xw9Kj4Vy2Pf"
WARM_UP_SECONDS = 20
REAL_KEYS = 2_000_000_000


class Study:
    def __init__(self, options: argparse.Namespace):
        self.options = options
        self.voter = Node(options, "voter-1", 0, options.voter_cores)
        self.children: list[subprocess.Popen[bytes]] = []
        self.shim = options.folder / "slow-reads.so"
        source = Path(__file__).with_name("slow-reads.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.shim, source], check=True)

    def start(self, audit_ms: int = NEVER_MS, **slowness: str) -> None:
        file = self.voter.folder / "node.json"
        config = json.loads(file.read_text())
        config["tuning"] = (config.get("tuning") or {}) | {"auditIntervalMs": audit_ms}
        file.write_text(json.dumps(config))
        self.voter.start(env={"LD_PRELOAD": str(self.shim), **slowness} if slowness else None)
        say(f"ready after {self.voter.await_metric('ready'):.1f} s")

    def run(self, command: str, *arguments: object) -> "subprocess.Popen[bytes]":
        self.children.append(
            run_on(self.options.bench_cores, command, "--seeds", self.voter.address, *arguments))
        return self.children[-1]

    def write(self, *arguments: object, reads: int = 0) -> "subprocess.Popen[bytes]":
        """Returns once the writes have warmed up."""
        before = self.voter.metric("writes_total")
        writer = self.run(
            "bench", "--keys", self.options.keys, "--ledgerview", "none", "--reads", reads,
            "--writes", self.options.writes, "--warm-up", WARM_UP_SECONDS, "--seconds", self.options.seconds,
            "--timeline", self.options.folder / "timeline.csv", *arguments)
        self.voter.await_metric("writes_total", before + 100)
        time.sleep(WARM_UP_SECONDS)
        self.usage()
        return writer

    def usage(self) -> None:
        assert self.voter.process
        process = Path(f"/proc/{self.voter.process.pid}")
        text = (process / "io").read_text() + (process / "status").read_text()
        used = {line.split(":")[0]: line.split()[-2:] for line in text.splitlines()}
        say(f"the voter has taken {self.voter.metric('writes_total'):.0f} writes and"
            f" {self.voter.metric('cpu_seconds_total'):.1f} s of CPU,"
            f" read {int(used['read_bytes'][1]) >> 20} MiB and written {int(used['write_bytes'][1]) >> 20};"
            f" {int(used['RssAnon'][0]) >> 10} MiB are resident")

    def timed(self, what: str, began: float, is_done: Callable[[], object]) -> None:
        """Keeps the writes going until it is done."""
        writer = self.children[0]
        while not is_done():
            if writer.poll() is not None:
                writer = self.write()
            time.sleep(0.5)
        seconds = time.monotonic() - began
        minutes = seconds * REAL_KEYS / self.options.keys / 60
        say(f"the {what} took {seconds:.0f} s, or {minutes:.0f} minutes at two billion keys")

    def mix(self) -> None:
        self.start()
        self.write()

    def cold(self) -> None:
        self.start()
        self.write("--workload", "cold-writes")

    def slow(self) -> None:
        self.start(SLOW_READ_MICROS="1000")
        self.write("--workload", "cold-writes")

    def stray(self) -> None:
        self.start()
        self.write(reads=self.options.reads)

    def stall(self) -> None:
        self.start()
        # Its neighbours keep every other record out of its block.
        padding = self.options.folder / "padding"
        padding.write_bytes(os.urandom(4096))
        self.run("mb", "bench-stall").wait()
        self.run("put", "bench-stall/a", "--body", padding).wait()
        self.run("put", "bench-stall/key", "--size", 1, "--etag", STALL_ETAG).wait()
        self.run("put", "bench-stall/z", "--body", padding).wait()
        self.voter.stop()
        log = self.voter.folder / "output.log"
        earlier = log.read_text().count("A read stalls")
        self.start(STALL_TEXT=STALL_ETAG)
        self.write()
        self.run("put", "bench-stall/key", "--size", 1, "--etag", "e").wait()
        say(f"reads that stalled: {log.read_text().count('A read stalls') - earlier}")

    def audit(self) -> None:
        self.start(audit_ms=1000)
        self.write()
        self.timed("audit", self.voter.started, lambda: self.voter.metric("audited_index"))

    def backup(self) -> None:
        self.start()
        self.write()
        file = self.options.folder / "backup.qmb"
        partial = file.with_suffix(".qmb.partial")
        shutil.rmtree(partial, ignore_errors=True)
        backup = self.run("backup", file)

        def is_done() -> bool:
            # Frees what has been written and synced, which is never read again.
            size = sum(path.stat().st_size for path in partial.glob("backup")) - (1 << 29)
            if size > 0:
                subprocess.run(["fallocate", "-p", "-l", str(size), partial / "backup"], check=False)
            return backup.poll() is not None

        self.timed("backup", time.monotonic(), is_done)
        file.unlink()

    def unordered(self) -> None:
        self.start()
        self.write(reads=200)
        # Each number of keys has buckets of its own.
        keys = self.options.more_keys + int(time.time()) % 10_000
        self.run("bench", "--keys", keys, "--load-only", "--shuffled")

    def step(self, step: str) -> None:
        say(f"== {step}")
        try:
            getattr(self, step)()
            for child in self.children:
                child.wait()
            self.usage()
        finally:
            while self.children:
                self.children.pop().terminate()
            self.voter.stop()


def main() -> None:
    parser = study_parser(__doc__, ["mix", "cold", "slow", "stall", "stray", "audit", "backup", "unordered"])
    parser.add_argument("--writes", type=int, default=20_000)
    parser.add_argument("--reads", type=int, default=10_000)
    parser.add_argument("--more-keys", type=int, default=5_000_000)
    parser.add_argument("--least-mib", type=int, default=512, help="the least memory that the voter gets")
    parser.add_argument("--bench-cores", default="8-13")
    options = parser.parse_args()
    study = Study(options)
    for step in options.steps:
        study.step(step)


if __name__ == "__main__":
    main()
