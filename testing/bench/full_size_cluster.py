"""The nodes and the generator of full_size.py.

A listener's pool, write buffers and runs shrink with the keys, so that its store has the same levels and
merges as at full size. Its cgroup allows 8.6 bytes a key, or else its pool and the least that a JVM needs.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from study import BYTES_PER_KEY, Node, disk_bytes
from tables_part import CHECKOUT, cores, thread_seconds

FULL_KEYS, FLEET = 2_000_000_000, 20
# A listener's defaults in 16 GiB.
FULL_HEAP_MIB, FULL_POOL_MIB = 2048, 10_600
LEAST_OLD_MIB, RUNTIME_MIB = 256, 256
# Garbage comes with requests, not with keys. A smaller young generation would add pauses to the tail.
YOUNG_MIB = 248
# A voter's heap, write buffers and log's tail do not grow with the keys, so they come on top of its share.
VOTER_HEAP_MIB, VOTER_FIXED_MIB = 2048, 2816
# With buffers under a megabyte, a store would do little but sync files.
MAX_DIVISOR = 50
NO_AUDIT_MS, SETTLING_SECONDS = 10**10, 10
# With too few keys, a listener never keeps any.
RANGES_SECONDS, READY_SECONDS = 120, 300
COUNTERS = ("reads_total", "refused_reads_total", "pages_read_total", "store_written_bytes_total",
            "cpu_seconds_total")
PORTS = {"mix": 0, "engines": 100, "iceberg": 200}
FLAGS, BENCH_JAR = "tools/launcher/src/main/resources/quarry/meta/launcher", "quarry-meta-bench-*.jar"


def run(*words: object, **env: str) -> str:
    return subprocess.check_output([*map(str, words)], env=os.environ | env, text=True)


def heap_and_pool_mib(options: argparse.Namespace) -> tuple[int, int]:
    share = options.keys / FULL_KEYS
    heap = YOUNG_MIB + max(LEAST_OLD_MIB, int((FULL_HEAP_MIB - YOUNG_MIB) * share))
    return heap, int(FULL_POOL_MIB * share * options.pool_times)


def listener_mib(options: argparse.Namespace) -> int:
    return max(int(BYTES_PER_KEY * options.keys) >> 20, sum(heap_and_pool_mib(options)) + RUNTIME_MIB)


@dataclass
class Layout:
    """Where the nodes run, and whether the voters have as little memory as the listener."""

    listener: range
    voters: list[range]
    ledgerview: range
    caps_voters: bool


def usual_layout(for_writes: bool) -> Layout:
    voters = [range(first, first + 4) for first in (4, 8, 12)]
    return Layout(range(4 if for_writes else 2), voters, range(16, 18), for_writes)


class Cluster:
    """The voters and listeners of one workload, in a folder that keeps their data."""

    def __init__(self, options: argparse.Namespace, workload: str):
        self.options, self.workload = options, workload
        self.folder: Path = options.folder / workload
        self.quarry = options.build / "quarry-meta"
        self.bench = CHECKOUT / "quarry-meta"
        self.voter_arguments: list[str] = []
        self.database = self.folder / "views.db"
        self.heap_mib, self.pool_mib = heap_and_pool_mib(options)
        divisor = min(MAX_DIVISOR, round(self.heap_mib / (FULL_HEAP_MIB * options.keys / FULL_KEYS)))
        self.divisor = f"-Dquarry.storeDivisor={divisor}"
        young = round(100 * YOUNG_MIB / self.heap_mib)
        self.listener_flags = f"{self.divisor} -XX:G1NewSizePercent={young} -XX:G1MaxNewSizePercent={young}"
        self.shape: dict[str, object] | None = None
        self.others: list[Node] = []
        self.ledgerview: subprocess.Popen[bytes] | None = None
        names = [f"voter-{number + 1}" for number in range(3 if workload == "iceberg" else 1)]
        if not self.folder.exists():
            port = options.base_port + PORTS[workload]
            run(self.quarry, "init", self.folder, "--log-retention", "1GiB",
                "--voters", ",".join(f"127.0.0.1:{port + 3 * place}" for place in range(len(names))))
            for name in names:
                data = options.voter_data / workload / name if options.voter_data else "data"
                config = self.config(name)
                config["tuning"]["auditIntervalMs"] = NO_AUDIT_MS
                self.write_config(name, config | {"dataDir": str(data)})
        self.voters = [self.node(name, VOTER_FIXED_MIB + int(BYTES_PER_KEY * options.keys) // 2**20)
                       for name in names]
        self.first = self.listener(1)
        self.target = ["--seeds", ",".join(voter.address for voter in self.voters),
                       "--credentials", self.folder / "admin"]

    def config(self, name: str) -> dict:
        return json.loads((self.folder / name / "node.json").read_text())

    def write_config(self, name: str, config: dict) -> None:
        (self.folder / name).mkdir(exist_ok=True)
        (self.folder / name / "node.json").write_text(json.dumps(config))

    def node(self, name: str, least_mib: int) -> Node:
        place = argparse.Namespace(folder=self.folder, keys=self.options.keys, least_mib=least_mib)
        return Node(place, name, 0, cores(0, 31), self.quarry)

    def listener(self, number: int, audit_ms: int = NO_AUDIT_MS) -> Node:
        name, voter = f"listener-{number}", self.config("voter-1")
        address = f"127.0.0.1:{self.voters[0].port + 9 + 3 * number}"
        self.write_config(name, voter | {
            "id": name, "role": "LISTENER", "listen": address, "advertise": address, "dataDir": "data",
            "credentials": "../listener", "tuning": {
                "memoryBytes": self.pool_mib << 20, "logRetentionBytes": 16 << 20,
                "auditIntervalMs": audit_ms}})
        return self.node(name, listener_mib(self.options))

    def creator(self) -> Path:
        """The build's own command. If that lacks the workload, this checkout's 'bench' on its storage."""
        if self.workload in run(self.quarry, "bench", "create", "--help"):
            return self.quarry
        mixed, lib = self.folder / "creator", "cli/target/lib"
        shutil.copytree(self.options.build / lib, mixed / "lib", dirs_exist_ok=True)
        shutil.copytree(self.options.build / FLAGS, mixed / "flags", dirs_exist_ok=True)
        shutil.copy(next((CHECKOUT / lib).rglob(BENCH_JAR)), next(mixed.rglob(BENCH_JAR)))
        return shutil.copy(self.quarry, mixed)

    def create(self, nodes: list[Node] | None = None, keys: int = 0) -> None:
        nodes = nodes or [*self.voters, self.first]
        if not (nodes[0].data / "identity").exists():
            # The command sizes a listener's write buffers by its own heap, and ages the store with them.
            heap = f"-Xmx{self.heap_mib}m" if self.heap_mib >= FULL_HEAP_MIB / 2 else ""
            run(self.creator(), "bench", "create", "--keys", keys or self.options.keys,
                "--workload", self.workload, *(f"--config={node.folder}/node.json" for node in nodes),
                *["--fresh"] * self.options.fresh, QUARRY_META_JAVA_OPTS=f"{heap} {self.divisor}")

    def start(self, node: Node, on: str, capped: bool, heap_mib: int, flags: str = "") -> None:
        """LISTENER_JAVA_OPTS and VOTER_JAVA_OPTS add flags, such as a profiler's."""
        extra = os.environ.get("VOTER_JAVA_OPTS" if node in self.voters else "LISTENER_JAVA_OPTS", "")
        node.cores = on
        node.start(*self.voter_arguments * (node in self.voters), capped=capped, env={
            "QUARRY_META_JAVA_OPTS": f"-Xmx{heap_mib}m -Xms{heap_mib}m {flags} {extra}"})

    def serve(self, measured: bool = True, layout: Layout | None = None, **shape: object) -> None:
        """Starts what is not running, and waits until the listeners serve their own ranges."""
        def on(span: range) -> str:
            return cores(span[0], span[-1]) if measured else cores(0, 31)

        layout, fleet = layout or usual_layout(bool(shape.get("for_writes"))), shape.get("fleet")
        if self.shape is None:
            self.first = self.listener(1, 1) if shape.get("auditing") else self.listener(1)
            self.others = self.copy_first() if fleet else []
        self.shape = shape
        absent = f"-Dquarry.absentListeners={0 if fleet else FLEET - 1}"
        for voter, span in zip(self.voters, layout.voters):
            self.start(voter, on(span), layout.caps_voters, VOTER_HEAP_MIB, absent)
        listeners = [self.first, *self.others]
        for node in listeners:
            own = on(layout.listener) if node is self.first else cores(8, 17)
            self.start(node, own, measured, self.heap_mib, f"{self.listener_flags} {absent}")
        for node in listeners:
            node.await_metric("ready", most_seconds=READY_SECONDS)
            node.await_metric("kept_ranges", int(self.options.pool_times == 1), RANGES_SECONDS)
        # A listener owns its ranges once it has loaded them, and the directory has said so.
        before = 0.0
        while 1.01 * before < (before := sum(node.metric("pool_used_bytes") for node in listeners)):
            time.sleep(1.5)
        if self.workload == "iceberg" and not self.ledgerview:
            self.start_ledgerview(on(layout.ledgerview))

    def start_ledgerview(self, on: str) -> None:
        with open(self.folder / "ledgerview.log", "ab") as log:
            self.ledgerview = subprocess.Popen(
                ["taskset", "-c", on, self.quarry, "ledgerview", "run", *self.target,
                 "--database", self.database], stdout=log, stderr=log)
        usage = [self.quarry, "ledgerview", "usage", "--database", self.database]
        while subprocess.run(usage, capture_output=True, check=False).returncode:
            if self.ledgerview.poll() is not None:
                raise RuntimeError("Ledgerview ended; see its log")
            time.sleep(2)

    def copy_first(self) -> list[Node]:
        """Runs never change, so the copies share them."""
        copies = [self.listener(number) for number in range(2, FLEET + 1)]
        self.create(copies, 1)
        for node in copies:
            for part in "state", "log":
                shutil.rmtree(node.data / part)
                shutil.copytree(
                    self.first.data / part, node.data / part,
                    copy_function=lambda a, b: (os.link if a.endswith(".run") else shutil.copy)(a, b))
        return copies

    def fill_another(self) -> tuple[float, float, float]:
        """Returns the bytes, the seconds from the first to the last of them, and those until it served."""
        node = self.listener(2)
        self.others.append(node)
        self.start(node, cores(2, 3), True, self.heap_mib, self.listener_flags)
        last = first = node.await_metric("snapshot_received_bytes_total")
        size = 0.0
        while not node.metric("ready"):
            if size < (size := node.metric("snapshot_received_bytes_total")):
                last = time.monotonic() - node.started
            time.sleep(0.05)
        ready = time.monotonic() - node.started
        self.drop_others()
        return size, max(last - first, 0.05), ready

    def settle(self) -> None:
        """Keeps a step that overloaded the listener from spoiling the next."""
        self.first.await_metric("ready", most_seconds=READY_SECONDS)
        limit = time.monotonic() + SETTLING_SECONDS
        while self.first.metric("merge_backlog_ratio") and time.monotonic() < limit:
            time.sleep(0.2)

    def generator(self, *arguments: object) -> list[object]:
        keys = [] if "--keys" in arguments else ["--keys", self.options.keys]
        return [self.bench, "bench", *self.target, "--json", "--steps", *keys,
                "--workload", self.workload, "--timeline", self.folder / "timeline.csv", *arguments]

    def disk_bytes(self) -> int:
        return disk_bytes(self.first.data / "state")

    def counters(self) -> Counter[str]:
        found: Counter[str] = Counter(seconds=time.monotonic())
        for node in self.first, *self.others:
            own = dict(zip(COUNTERS, node.metrics(COUNTERS)))
            found.update(own | {f"reads of {node.address}": own["reads_total"]})
        found["merge_cpu"] = thread_seconds(self.first.process.pid, ".*merge")
        for voter in self.voters:
            found.update(voters_cpu=voter.metric("cpu_seconds_total"), voters_pages=voter.disk_reads(),
                         voters_reads=voter.metric("reads_total"))
        return found

    def drop_others(self) -> None:
        while self.others:
            self.others[-1].stop(kill=True)
            shutil.rmtree(self.others.pop().folder)

    def close(self) -> None:
        if self.ledgerview:
            self.ledgerview.terminate()
            self.ledgerview.wait()
        self.drop_others()
        for node in self.first, *self.voters:
            node.stop()
        self.shape = self.ledgerview = None


@dataclass
class Step:
    """The figures of 'bench --json', and how the cluster's counters grew in the timed seconds."""

    result: dict
    used: Counter[str]

    @property
    def held(self) -> bool:
        return self.result["withinLimits"]

    def per_second(self, counter: str) -> float:
        return self.used[counter] / self.used["seconds"]


class Generator:
    """A 'bench' that stays warm from one step to the next."""

    def __init__(self, cluster: Cluster, on: str, *arguments: object):
        self.cluster, self.arguments = cluster, arguments
        self.process = subprocess.Popen(
            ["taskset", "-c", on, *map(str, cluster.generator(*arguments))], text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def await_line(self, start: str) -> str:
        last = ""
        with open(self.cluster.folder / "bench.log", "a", buffering=1) as log:
            for line in self.process.stdout:
                log.write(line)
                if line.startswith(start):
                    return line
                if (opened := re.match(r"(\S+) of (\S+) connections", line)) and opened[1] != opened[2]:
                    raise RuntimeError(f"only {line.strip()}")
                last = line
        raise RuntimeError(f"the generator ended: {last.strip()}")

    def begin(self, reads: int, warm_up: int, seconds: int) -> None:
        """Returns when the warm-up is over."""
        print(reads, warm_up, seconds, file=self.process.stdin, flush=True)
        self.await_line("Timing begins")

    def result(self) -> dict:
        result = json.loads(self.await_line("{"))
        if result["wrong"]:
            raise RuntimeError(f"{result['wrong']} WRONG answers; see {self.cluster.folder}/bench.log")
        return result

    def step(self, reads: int, warm_up: int, seconds: int) -> Step:
        unfinished = self.cluster.folder / "unfinished"
        if unfinished.exists() and self.cluster.workload == "iceberg":
            raise RuntimeError(f"a run ended before it put its keys back, so delete {self.cluster.folder}")
        unfinished.touch()
        self.begin(reads, warm_up, seconds)
        before = self.cluster.counters()
        self.await_line("Timing ends")
        used = self.cluster.counters() - before
        used["busiest"] = max((used[name] for name in used if name.startswith("reads of")), default=0)
        result = self.result()
        unfinished.unlink()
        used["answers"] = result["readsEndedPerSecond"] * used["seconds"]
        used["writes"] = result["writesPerSecond"] * used["seconds"]
        return Step(result, used)

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
