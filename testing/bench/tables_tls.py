"""The parts of tables.py that run on one voter with TLS: processor times, filling, and many clients."""

import json
import re
import statistics
import time
from pathlib import Path

from fill import SOURCE_PORT
from machines_host import Metrics
from tables_part import BENCH, CHECKOUT, Failed, Part, Process, cores, ms, outcome

CALL_COST = CHECKOUT / "core/client/src/test/java/quarry/meta/client/CallCostBenchmark.java"
WARM_UP_SECONDS, TIMED_SECONDS, READY_SECONDS = 25, 25, 60
LOOPS, CLIENT, COMPILER = "request", "quarry-client", "C[12] Compiler"
ALL_BUT_COMPILER = f"(?!{COMPILER})"


class Cluster:
    """Its place gives it ports of its own. A folder that has been used before is restarted."""

    def __init__(self, part: Part, folder: Path, place: int):
        self.part, self.folder, self.port = part, folder, 17000 + 100 * place
        self.seed, self.admin = f"127.0.0.1:{self.port}", folder / "admin"
        self.target = ["--seeds", self.seed, "--credentials", self.admin]
        self.config = folder / "voter-1" / "node.json"
        self.listeners: dict[int, Process] = {}
        if not folder.exists():
            part.run("init", cores(0, 31), part.quarry, "init", folder, "--voters", self.seed)

    def credentials(self, name: str) -> Path:
        return self.folder / name

    def start(self, voter_cores: str, *listener_cores: str) -> None:
        part = self.part
        create = [] if (self.config.parent / "data" / "identity").exists() else ["--create"]
        part.start("voter", voter_cores, part.quarry, "node", "--config", self.config, *create)
        for number, on in enumerate(listener_cores, 1):
            name, port = f"listener-{number}", self.port + 10 * number
            self.listeners[port] = part.start(
                name, on, part.quarry, "listener", "--seeds", self.seed, "--listen", f"127.0.0.1:{port}",
                "--credentials", self.folder / "listener", "--data-dir", self.folder / name)
        for port in self.port, *self.listeners:
            self.await_metric(port, "ready", 1)

    def await_metric(self, port: int, name: str, least: float) -> float:
        limit = time.monotonic() + READY_SECONDS
        while (value := Metrics(self, f"127.0.0.1:{port}").read().get(name, -1)) < least:
            if time.monotonic() > limit:
                raise Failed(f"the node at port {port} has no {name} of {least}; see {self.part.logs}")
            time.sleep(0.2)
        return value

    def listeners_reads(self) -> float:
        return sum(self.await_metric(port, "reads_total", 0) for port in self.listeners)

    def listeners_cpu(self, threads: str) -> float:
        return sum(each.cpu_seconds(threads) for each in self.listeners.values())

    def bench(self, log: str, build: Path, on: str, *options: object) -> Process:
        return self.part.start(log, on, build / "quarry-meta", "bench", *self.target, "--json", *options)

    def measure(self, build: Path, on: str, *options: object, warm_up: int = WARM_UP_SECONDS,
                seconds: int = TIMED_SECONDS) -> tuple[dict[str, float], dict]:
        """Runs a build's generator. Returns the counters' growth in a timed second, and its figures."""
        warm_up, seconds = self.part.seconds(warm_up), self.part.seconds(seconds)
        # The spare second keeps the generator's threads alive for the last sample.
        generator = self.bench("bench", build, on, "--warm-up", warm_up, "--seconds", seconds + 1, *options)

        def sample_after(pause: int) -> dict[str, float]:
            time.sleep(pause)
            return dict(reads=self.listeners_reads(), time=time.monotonic(),
                        loops=self.listeners_cpu(LOOPS), listeners=self.listeners_cpu(ALL_BUT_COMPILER),
                        compiler=self.listeners_cpu(COMPILER), client=generator.cpu_seconds(CLIENT),
                        generator=generator.cpu_seconds(ALL_BUT_COMPILER))

        generator.await_line("^Running")
        first, last = sample_after(warm_up), sample_after(seconds)
        rates = {name: (last[name] - first[name]) / (last["time"] - first["time"]) for name in first}
        return rates, json.loads(generator.await_line(r"^\{.*")[0])


def read_cost(part: Part, place: int, workload: str, keys: int = 4_000_000, reads: int = 100_000,
              writes: int = 2000, own_generator: bool = False) -> None:
    """By default this checkout's generator drives every build, so that all get the same packets."""
    others = cores(17 + 3 * place, 19 + 3 * place)
    build = part.build if own_generator else CHECKOUT
    cluster = Cluster(part, part.kept(part.name), place)
    cluster.start(others, cores(2 * place, 2 * place + 1))
    data = ["--ledgerview", "none", "--workload", workload, "--keys", part.size(keys)]
    cluster.bench("load", build, others, *data, "--load-only").output()
    rates, result = cluster.measure(build, others, *data, "--reads", part.size(reads),
                                    "--writes", part.size(writes))
    micros = {name: 1e6 * rate / rates["reads"] for name, rate in rates.items()}
    part.note(f"{rates['reads']:.0f}/s, us a read: loops {micros['loops']:.2f} client's I/O"
              f" {micros['client']:.2f} generator {micros['generator']:.2f}; {outcome(result)}")


def following(part: Part) -> None:
    others = cores(15, 16)
    cluster = Cluster(part, part.kept(part.name), 5)
    cluster.start(others, cores(14, 14))
    data = ["--ledgerview", "none", "--keys", part.size(4_000_000)]
    cluster.bench("load", CHECKOUT, others, *data, "--load-only").output()
    rates, result = cluster.measure(CHECKOUT, others, *data, "--reads", part.size(20_000),
                                    "--writes", part.size(20_000))
    part.note(f"{rates['listeners'] - rates['loops']:.1%} of a core at {result['writesPerSecond']} writes/s;"
              f" loops {rates['loops']:.0%} for {rates['reads']:.0f}/s, compiler {rates['compiler']:.0%};"
              f" {outcome(result)}")


def client_java(part: Part, on: str, *sources: Path) -> list[object]:
    """Compiles client programs, and returns a command that has only them and the users' jar."""
    jar = next((part.build / "cli/target/lib").glob("quarry-meta-client-[0-9]*.jar"))
    classes, tools = part.scratch(), part.options.java_home / "bin"
    part.run("javac", on, tools / "javac", "-cp", jar, "-d", classes, *sources)
    return [tools / "java", "-cp", f"{jar}:{classes}"]


def client(part: Part) -> None:
    on, nodes = cores(10, 11), cores(12, 13)
    cluster = Cluster(part, part.kept(part.name), 6)
    cluster.start(nodes, nodes)
    java = client_java(part, on, CALL_COST, BENCH / "FirstStat.java")
    calls = part.start("calls", on, *java, "quarry.meta.client.CallCostBenchmark",
                       cluster.seed, cluster.admin)
    calls.send(f"rate:{part.size(100_000)}:{1000 * part.seconds(36)}")
    calls.end_input()
    part.note(calls.await_line(r"\d+ calls/s.*")[0])
    calls.output()
    times = [int(part.run("first", on, *java, "FirstStat", cluster.seed, cluster.admin).split()[-1])
             for _ in range(7)]
    part.note(f"first stat {statistics.median(times)} ms ({min(times)} to {max(times)})")


def followers(part: Part) -> None:
    folder, on, count = part.kept(part.name), cores(20, 31), part.size(500)
    cluster = Cluster(part, folder, 7)
    cluster.start(cores(0, 7), cores(8, 9), cores(10, 11))
    database = folder / "views.db"
    part.start("ledgerview", cores(14, 15), part.quarry, "ledgerview", "run", *cluster.target,
               "--database", database)
    java = client_java(part, on, BENCH / "QuietFollowers.java")
    cluster.bench("load", CHECKOUT, cores(16, 19), "--keys", 100_000, "--load-only").output()

    def measure(label: str) -> None:
        rates, result = cluster.measure(CHECKOUT, cores(16, 19), "--ledgerview", database, "--keys", 100_000,
                                        "--reads", 0, "--writes", part.size(10_000), warm_up=15, seconds=14)
        part.note(f"{label}: listeners {rates['listeners']:.2f} cores,"
                  f" lag {ms(result['ledgerviewLagP99Ms'])}; {outcome(result)}")

    measure("none")
    crowd = part.start("followers", on, *java, "QuietFollowers", cluster.seed, cluster.admin, count)
    crowd.await_line("^Following")
    measure(str(count))
    if crowd.child.poll() is not None:
        raise Failed(f"a follower failed: {crowd.log.read_text()[:300]}")


def fill(part: Part) -> None:
    folder, keys = part.scratch(), part.size(20_000_000)
    cluster = Cluster(part, folder / "cluster", 8)
    part.run("create", cores(0, 31), part.quarry, "bench", "create", "--keys", keys,
             "--config", cluster.config, "--listener-dir", folder / f"source-{SOURCE_PORT}")
    cluster.start(cores(0, 7))
    copies = part.start("fill", cores(8, 15), BENCH / "fill.py", folder, "--cluster", cluster.folder,
                        "--seed", cluster.seed, "--keys", keys, "--seconds", 40, *["--run="] * 3,
                        "--reads", part.size(20_000), "--writes", part.size(20_000), QUARRY=part.quarry)
    for line in copies.lines():
        if found := re.search(r"(\d+ MB from .*?;).*( ready in \S+ s)", line):
            part.note(found[1] + found[2])
    for row in re.findall(r"(?m)^(?:all reads|Answers).*", (folder / "bench.log").read_text()):
        part.note(" ".join(row.split()))
