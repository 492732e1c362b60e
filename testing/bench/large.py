#!/usr/bin/env python3
"""Measures one voter and its listeners with 8.6 bytes of memory for each key, page cache included.

Runs the given steps in order, in a folder that keeps the loaded keys for the next time. It needs
the right to make a memory cgroup under the current one, or under PARENT_GROUP.

  load            build the voter's and the listener's stores, uncapped, unless they are there
  fill            fill an empty listener from the voter under traffic, and time cp of the same files
  fill-killed     the same, killing the listener and the voter in the copy, and then the conversion
  copy            fill a second listener from the first under traffic, and delete it
  copy-killed     the same, killing each side once
  restart         kill the listener, and time its first answer
  reads:RATE      the mix for --seconds
  ledgerview      build the totals from the listener under traffic
"""

import argparse
import shutil
import subprocess
import time

from study import QUARRY, Node, disk_bytes, files_in, run_on, say, study_parser, uncache

GIB = 1 << 30


class Study:
    def __init__(self, options: argparse.Namespace):
        self.options = options
        self.voter = Node(options, "voter-1", 0, options.voter_cores)
        self.listener = Node(options, "listener-1", 1, options.listener_cores)
        self.second = Node(options, "listener-2", 2, options.second_cores)
        self.children: list[subprocess.Popen[bytes]] = []

    def run(self, *arguments: object) -> "subprocess.Popen[bytes]":
        self.children.append(run_on(self.options.bench_cores, *arguments))
        return self.children[-1]

    def bench(self, *arguments: object) -> "subprocess.Popen[bytes]":
        return self.run("bench", "--seeds", self.voter.address, "--keys", self.options.keys, *arguments)

    def mix(self, reads: int, seconds: int) -> "subprocess.Popen[bytes]":
        return self.bench("--ledgerview", "none", "--reads", reads, "--writes", 20_000, "--seconds", seconds,
                          "--timeline", self.options.folder / "timeline.csv")

    def serve(self, *nodes: Node) -> None:
        for node in (self.voter, *nodes):
            node.start()
            node.await_metric("ready")

    def begin_traffic(self, reads: int) -> "subprocess.Popen[bytes]":
        before = self.voter.metric("writes_total")
        traffic = self.mix(reads, self.options.fill_seconds)
        self.voter.await_metric("writes_total", before + 100_000)
        return traffic

    def load(self) -> None:
        if not (self.voter.data / "identity").exists():
            self.run("bench", "create", "--keys", self.options.keys,
                     "--config", self.voter.folder / "node.json",
                     "--config", self.listener.folder / "node.json").wait()

    def fill(self, source: Node, target: Node, killed: bool) -> None:
        target.stop()
        shutil.rmtree(target.data, ignore_errors=True)
        self.serve(source)
        size = disk_bytes(source.data / "state")
        traffic = self.begin_traffic(1000 if source is self.voter else 10_000)
        target.start()
        began = target.started
        say(f"first byte after {target.await_metric('snapshot_received_bytes_total'):.1f} s")
        for victim in (target, source) if killed else ():
            target.await_metric("snapshot_received_bytes_total", size / 3)
            self.kill_and_start(victim)
        peak, conversions = 0, 0
        while not target.metric("ready"):
            peak = max(peak, disk_bytes(target.data))
            if not conversions and any(target.data.glob("state/converting-*/runs/range-*")):
                conversions += 1
                say(f"converting after {time.monotonic() - began:.0f} s")
                if killed:
                    time.sleep(10)
                    self.kill_and_start(target)
            time.sleep(0.5)
        say(f"ready after {time.monotonic() - began:.0f} s; the source holds {size / GIB:.1f} GiB, the copy"
            f" {disk_bytes(target.data / 'state') / GIB:.1f}, and at most {peak / GIB:.1f} with its log")
        traffic.wait()

    def kill_and_start(self, node: Node) -> None:
        say(f"killing {node.folder.name}")
        node.stop(kill=True)
        node.start()

    def time_cp(self, node: Node) -> None:
        """Copies a tenth of the files, so that it needs little room."""
        sample = [path for path in files_in(node.data / "state") if path.suffix in (".sst", ".run")][::10]
        copy = self.options.folder / "cp"
        copy.mkdir()
        began = time.monotonic()
        subprocess.run(["cp", *sample, copy], check=False)
        uncache(copy)
        say(f"cp and sync: {disk_bytes(copy) / (1 << 20) / (time.monotonic() - began):.0f} MiB/s")
        shutil.rmtree(copy)

    def reads(self, rate: int) -> None:
        self.serve(self.listener)
        before = self.listener.metric("reads_total"), self.listener.disk_reads()
        cpu = [node.metric("cpu_seconds_total") for node in (self.listener, self.voter)]
        writes = self.voter.metric("writes_total")
        self.mix(rate, self.options.seconds).wait()
        reads = self.listener.metric("reads_total") - before[0]
        writes = self.voter.metric("writes_total") - writes
        say(f"the listener took {reads:.0f} reads, each with"
            f" {1e6 * (self.listener.metric('cpu_seconds_total') - cpu[0]) / reads:.1f} µs of CPU and"
            f" {(self.listener.disk_reads() - before[1]) / reads:.2f} disk pages, applying included; the"
            f" voter took {1e6 * (self.voter.metric('cpu_seconds_total') - cpu[1]) / writes:.0f} µs a write")

    def restart(self) -> None:
        self.serve(self.listener)
        traffic = self.mix(10_000, 30)
        time.sleep(35)
        say(f"ready after {self.listener.restart():.1f} s")
        traffic.wait()

    def ledgerview(self) -> None:
        self.serve(self.listener)
        database = self.options.folder / "views.db"
        traffic = self.begin_traffic(10_000)
        began = time.monotonic()
        mirror = self.run("ledgerview", "run", "--seeds", self.voter.address, "--database", database)
        usage = [QUARRY, "ledgerview", "usage", "--database", str(database)]
        while subprocess.run(usage, capture_output=True, check=False).returncode:
            time.sleep(2)
        say(f"the totals are built after {time.monotonic() - began:.0f} s")
        mirror.terminate()
        mirror.wait()
        traffic.wait()
        for path in self.options.folder.glob("views.db*"):
            path.unlink()

    def step(self, step: str) -> None:
        say(f"== {step}")
        name, _, argument = step.partition(":")
        match name:
            case "fill" | "fill-killed":
                self.fill(self.voter, self.listener, name != "fill")
                self.time_cp(self.voter)
            case "copy" | "copy-killed":
                self.fill(self.listener, self.second, name != "copy")
                self.second.stop()
                shutil.rmtree(self.second.data)
            case "reads":
                self.reads(int(argument))
            case "load" | "restart" | "ledgerview":
                getattr(self, name)()
            case _:
                raise SystemExit(f"no step is called {step}")

    def close(self) -> None:
        for child in self.children:
            child.terminate()
        for node in (self.second, self.listener, self.voter):
            node.stop()


def main() -> None:
    parser = study_parser(__doc__)
    parser.add_argument("--fill-seconds", type=int, default=400, help="of traffic beside a fill or a build")
    parser.add_argument("--least-mib", type=int, default=512, help="the least memory that a node gets")
    parser.add_argument("--listener-cores", default="4-5")
    parser.add_argument("--second-cores", default="6-7")
    parser.add_argument("--bench-cores", default="8-13")
    options = parser.parse_args()
    study = Study(options)
    try:
        for step in options.steps:
            study.step(step)
    finally:
        study.close()


if __name__ == "__main__":
    main()
