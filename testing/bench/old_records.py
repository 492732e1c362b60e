#!/usr/bin/env python3
"""Shows what each of a leader's threads spends on one of iceberg's writes, when it has little memory.

Each step makes three new voters in a new folder, with table F's memory for each key, and runs only writes.
It needs the right to make a memory cgroup. QUARRY names another build's quarry-meta.

  CORES:RATE   each voter has that many cores, and is offered that many writes a second
"""

import argparse
import json
import shutil
import signal
import subprocess
from collections import Counter
from contextlib import ExitStack

from full_size_cluster import NO_AUDIT_MS, VOTER_FIXED_MIB, VOTER_HEAP_MIB, run
from study import BYTES_PER_KEY, QUARRY, Node, study_parser
from tables_part import cores
from writes import thread_times

WARM_UP, LEAST_MICROS = 12, 0.5


def create(options: argparse.Namespace, voter_cores: int) -> list[Node]:
    run(QUARRY, "init", options.folder, "--log-retention", "256MiB",
        "--voters", ",".join(f"127.0.0.1:{options.base_port + 3 * place}" for place in range(3)))
    configs = sorted(options.folder.glob("voter-*/node.json"))
    for file in configs:
        config = json.loads(file.read_text())
        config["tuning"]["auditIntervalMs"] = NO_AUDIT_MS
        file.write_text(json.dumps(config | {"dataDir": "data"}))
    run(QUARRY, "bench", "create", "--keys", options.keys, "--workload", "iceberg",
        *(f"--config={file}" for file in configs))
    options.least_mib = VOTER_FIXED_MIB + int(BYTES_PER_KEY * options.keys) // 2**20
    return [Node(options, file.parent.name, 0, cores(place * voter_cores, (place + 1) * voter_cores - 1))
            for place, file in enumerate(configs)]


def used(voter: Node) -> Counter[str]:
    assert voter.process
    found: Counter[str] = Counter(pages=voter.disk_reads())
    for name, ran, _ in thread_times(voter.process.pid).values():
        found[name] += ran
    return found


def step(options: argparse.Namespace, voter_cores: int, rate: int) -> str:
    voters = create(options, voter_cores)
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, options.folder)
        for voter in voters:
            voter.start(env={"QUARRY_META_JAVA_OPTS": f"-Xmx{VOTER_HEAP_MIB}m -Xms{VOTER_HEAP_MIB}m"})
            stack.callback(voter.stop, kill=True)
        for voter in voters:
            voter.await_metric("ready", 1, 60)
        words = ["--seeds", ",".join(voter.address for voter in voters), "--credentials",
                 options.folder / "admin", "--keys", options.keys, "--workload", "iceberg", "--writes", rate,
                 "--steady", "--ledgerview", "none", "--json", "--steps"]
        generator = stack.enter_context(subprocess.Popen(
            ["taskset", "-c", cores(24, 31), QUARRY, "bench", *map(str, words)], text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        stack.callback(generator.kill)

        def await_line(start: str) -> str:
            assert generator.stdout
            return next(line for line in generator.stdout if line.startswith(start))

        print(0, WARM_UP, options.seconds, file=generator.stdin, flush=True)
        await_line("Timing begins")
        before = [used(voter) for voter in voters]
        await_line("Timing ends")
        leader = max((used(voter) - old for voter, old in zip(voters, before)), key=lambda own: own["decide"])
        result = json.loads(await_line("{"))
    writes = result["writesPerSecond"] * options.seconds
    pages = leader.pop("pages", 0) / writes
    micros = [(name, nanos / 1000 / writes) for name, nanos in leader.most_common()]
    return (f"{voter_cores}:{rate} did {result['writesPerSecond']}, failed {result['failed']},"
            f" wrong {result['wrong']}, p99 {result['writeP99Ms']:.0f} ms, {pages:.2f} pages and"
            f" {sum(each for _, each in micros):.1f} us a write: "
            + ", ".join(f"{name} {each:.1f}" for name, each in micros if each >= LEAST_MICROS))


def main() -> None:
    options = study_parser(__doc__).parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for words in options.steps:
        voter_cores, rate = map(int, words.split(":"))
        print(step(options, voter_cores, rate), flush=True)


if __name__ == "__main__":
    main()
