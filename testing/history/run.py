#!/usr/bin/python3
"""Records and checks every interface's calls during faults. Run it under `unshare -n`, as root."""

import argparse
import json
import os
import random
import re
import shutil
import sqlite3
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, signal

from check import check
from cluster import LISTENERS, NODES, PROXY, VOTERS, Cluster, wait_for
from http_clients import JsonClient, S3Client

HERE = Path(__file__).resolve().parent


def class_path(launcher):
    lib = next(
        path for path in (launcher.parent / "lib", launcher.parent / "cli/target/lib") if path.exists()
    )
    return f"{lib}/internal/*:{lib}/*:classes"


class Run:
    def __init__(self, options):
        self.options = options
        first = options.upgrade_from or options.quarry
        self.level = 2 if "0.3.0" in subprocess.check_output([first, "--version"], text=True) else 3
        self.cluster = Cluster(first, options.java_options, options.memory)
        self.random = random.Random(options.seed)
        self.events, self.loops, self.java = [], [], []
        self.stopping = threading.Event()
        self.pool = ThreadPoolExecutor(32)
        self.began = time.monotonic()

    def record(self, **event):
        self.events.append(event)

    def note(self, what, **fields):
        self.record(op="fault", what=what, start=time.monotonic_ns(), **fields)
        print(f"{time.strftime('%T')} {time.monotonic() - self.began:5.1f} s  {what}", flush=True)

    def repeat(self, step, pause):
        def loop():
            while not self.stopping.wait(pause):
                step()

        self.loops.append(self.pool.submit(loop))

    def start_java(self, name, launcher):
        options = self.options
        with open(f"{name}.jsonl", "w") as history:
            self.java.append(
                self.cluster.spawn(
                    name,
                    [
                        "java",
                        "-Xmx1g",
                        "-XX:+UseSerialGC",
                        *options.java_options.split(),
                        "-cp",
                        class_path(launcher),
                        "Clients",
                        name,
                        "cluster/admin",
                        ",".join(f"{host}:7100" for host in NODES.values()),
                        *map(str, [options.writes, options.reads, options.location_bytes, self.level]),
                    ],
                    stdin=subprocess.PIPE,
                    stdout=history,
                )
            )

    def client(self, kind, via, hosts=NODES.values()):
        return kind(self.cluster, self.record, via, hosts, self.level)

    def start_http(self):
        # Only the change stream shows where an attempt whose answer was lost took effect.
        wait_for("the change stream", lambda: '"follow"' in Path("java.jsonl").read_text())
        for _ in range(3):
            self.repeat(self.client(JsonClient, "json").step, 0.03)
            self.repeat(self.client(S3Client, "s3").write, 0.2)
            self.repeat(self.client(S3Client, "s3").read, 0.2)
        # The proxy leaves HEADs to Quarry while listeners run an older release, and there is no Quarry here.
        if not self.options.upgrade_from:
            self.start_proxy()

    def start_proxy(self):
        self.cluster.mark("lake")
        self.cluster.start_proxy()
        for _ in range(3):
            self.repeat(self.client(S3Client, "proxy", [PROXY]).read, 0.1)

    def read_view(self):
        try:
            with closing(sqlite3.connect("file:views.db?mode=ro", uri=True)) as database:
                rows = database.execute(
                    "SELECT applied_index, bucket, objects, bytes FROM bucket_usage, view_progress"
                    " WHERE view_name = 'bucket_usage'"
                ).fetchall()
        except sqlite3.OperationalError as error:
            print("the view could not be read:", error)
            return
        if rows:
            self.record(op="view", index=rows[0][0], rows={row[1]: row[2:] for row in rows})

    def hurt(self, kind, *nodes, seconds=3):
        cluster = self.cluster
        self.note(f"{kind} {','.join(nodes)}", onlyListeners=set(nodes) <= set(LISTENERS))
        for node in nodes:
            if kind == "cut":
                cluster.link(node, False)
            else:
                cluster.signal(node, {"pause": SIGSTOP, "stop": SIGTERM}.get(kind, SIGKILL))
        if kind in ("cut", "pause"):
            time.sleep(seconds)
        else:
            for node in nodes:
                cluster.processes[node].wait(60)
        for node in nodes:
            if kind in ("empty", "old"):
                shutil.rmtree(cluster.folder(node))
            if kind == "old":
                os.rename(f"{node}.old", cluster.folder(node))
            if kind == "cut":
                cluster.link(node, True)
            elif kind == "pause":
                cluster.signal(node, SIGCONT)
            else:
                cluster.start(node)
        cluster.await_ready(*nodes)
        time.sleep(1)

    def keep_disks(self, *nodes):
        self.note(f"copy the disks of {','.join(nodes)}")
        for node in nodes:
            self.cluster.signal(node, SIGSTOP)
            time.sleep(0.1)
            subprocess.run(["cp", "-a", self.cluster.folder(node), f"{node}.old"], check=True)
            self.cluster.signal(node, SIGCONT)
        return nodes

    def listener(self):
        return self.random.choice(list(LISTENERS))

    def two_voters(self):
        leader = self.cluster.leader()
        return leader, self.random.choice([voter for voter in VOTERS if voter != leader])

    def faults(self):
        leader = self.cluster.leader
        kept = self.keep_disks(leader(), self.listener())
        self.hurt("kill", leader(), "ledgerview")
        self.hurt("cut", leader(), self.listener(), seconds=4)
        self.hurt("pause", leader(), self.listener())
        self.hurt("kill", *LISTENERS)
        self.hurt("old", *kept)
        self.hurt("empty", *self.two_voters(), self.listener())
        self.hurt("cut", *LISTENERS, seconds=4)
        self.hurt("stop", *LISTENERS)

    def metric(self, name):
        text = "".join(self.cluster.get(node, "/metrics") for node in NODES)
        return [int(float(n)) for n in re.findall(rf"^quarry_meta_{name}\S* (\S+)", text, re.MULTILINE)] or [
            0
        ]

    def ranges(self):
        """Every listener owns ranges, and the store grows throughout."""

        def hurt(kind, *nodes):
            print(
                "ranges:",
                max(self.metric("routed_ranges")),
                "kept:",
                self.metric("kept_ranges"),
                "fetches of the map:",
                sum(self.metric("range_fetches_total")),
            )
            self.hurt(kind, *nodes)

        before = wait_for("key ranges", lambda: max(self.metric("routed_ranges")))
        wait_for("the client to route", lambda: sum(self.metric("range_fetches_total")))
        kept = self.keep_disks(self.listener())
        for kind in ("kill", "empty", "pause", "cut"):
            hurt(kind, self.listener())
        hurt("kill", self.cluster.leader(), self.listener())
        hurt("old", *kept)
        hurt("empty", *list(LISTENERS)[:2])
        wait_for("ranges to split", lambda: max(self.metric("routed_ranges")) > before)
        hurt("kill", *LISTENERS)

    def upgrade(self, with_faults=False):
        cluster, options = self.cluster, self.options
        if options.go_back:
            # The mirror stays, since it could go back only to a copy of its database.
            self.roll(options.quarry, with_faults=False)
            self.note("go back")
            self.roll(options.upgrade_from, with_faults)
            self.note("go forward again")
        self.roll(options.quarry, with_faults, "ledgerview")
        cluster.launcher = options.quarry
        # The old client still follows the changes, and no bucket here has versions.
        self.note(cluster.cli("upgrade", "--refuse-old-callers").strip())
        # After 0.3.0 no uploads follow, since they would rightly stop its client's change stream.
        self.start_proxy()

    def roll(self, launcher, with_faults, *last):
        """Takes the leader whenever it is yet to change, so that the lead passes between the releases."""
        cluster = self.cluster
        old = [*self.random.sample(list(NODES), len(NODES)), *last]
        kinds = ["cut", "kill", "pause", "empty", "old"]
        kept = self.keep_disks(cluster.leader(), self.listener()) if with_faults else ()
        while old:
            leader = cluster.leader()
            node = leader if leader in old else old[0]
            old.remove(node)
            cluster.launchers[node] = launcher
            # As the runbook says, a voter of 0.3.0 leaves the load balancer first.
            if self.level == 2 and node in VOTERS and not with_faults:
                cluster.withdrawn = {VOTERS[node]}
                time.sleep(2)
            self.hurt("stop", node)
            cluster.withdrawn = set()
            if with_faults and (len(old) - len(last)) % 2 == 0:
                kind = kinds.pop(0)
                self.hurt(kind, *kept if kind == "old" else (cluster.leader(), self.listener()))

    def run(self):
        options, cluster = self.options, self.cluster
        subprocess.run(
            [
                "javac",
                "-proc:none",
                "-cp",
                class_path(options.quarry),
                "-d",
                "classes",
                HERE / "Clients.java",
            ],
            check=True,
        )
        cluster.create()
        cluster.cli("mb", "lake")
        cluster.cli("mb", "pond")
        self.began = time.monotonic()
        self.note("start")
        self.start_java("java", options.quarry)
        if options.upgrade_from:
            self.start_java("old-java", options.upgrade_from)
        self.start_http()
        self.repeat(self.read_view, 0.1)
        time.sleep(options.warm_up + options.calm)
        {
            "faults": self.faults,
            "ranges": self.ranges,
            "upgrade": self.upgrade,
            "upgrade-faults": lambda: self.upgrade(with_faults=True),
        }[options.script]()
        self.note("healed")
        time.sleep(options.calm)
        cluster.await_ready(*NODES)

    def finish(self):
        self.note("end")
        self.stopping.set()
        self.pool.shutdown()
        Path("http.jsonl").write_text("".join(json.dumps(event) + "\n" for event in self.events))
        for process in self.java:
            process.stdin.close()
        if any([process.wait(120) for process in self.java]):
            raise RuntimeError("a Java client failed")
        for loop in self.loops:
            loop.result()


def main():
    def path(text):
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("script", choices=["faults", "ranges", "upgrade", "upgrade-faults"])
    parser.add_argument("dir", type=path, help="a new folder")
    parser.add_argument(
        "--quarry", type=path, default=HERE.parents[1] / "quarry-meta", help="a built launcher"
    )
    parser.add_argument("--upgrade-from", type=path, help="the launcher of 0.3.0 or later")
    parser.add_argument("--go-back", action="store_true", help="upgrade, go back, and upgrade again")
    parser.add_argument("--writes", type=int, default=1000, help="a second, for each Java client")
    parser.add_argument("--reads", type=int, default=1000, help="likewise")
    parser.add_argument("--location-bytes", type=int, default=16)
    parser.add_argument("--memory", default="256MiB", help="of each listener")
    parser.add_argument("--calm", type=int, default=6, help="seconds before and after the faults")
    parser.add_argument("--warm-up", type=int, default=0, help="more seconds before the faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--java-options", default="-Xmx512m -XX:TieredStopAtLevel=1")
    options = parser.parse_args()
    if options.script.startswith("upgrade") != bool(options.upgrade_from):
        parser.error("--upgrade-from goes with the upgrade scripts")
    options.dir.mkdir(parents=True)
    os.chdir(options.dir)
    signal(SIGTERM, lambda *_: sys.exit("stopped"))
    run = Run(options)
    with closing(run.cluster):
        try:
            run.run()
        finally:
            run.finish()
        print(run.cluster.cli("ledgerview", "verify", "--database=views.db").strip())
    if not check(".", may_fail=options.script != "upgrade"):
        sys.exit(1)
    run.cluster.delete_data()


if __name__ == "__main__":
    main()
