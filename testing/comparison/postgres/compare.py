#!/usr/bin/env python3
"""Measures a PostgreSQL standby as testing/bench/full_size.py measures a listener's lone callers.

The standby and its poolers get the listener's two cores and its memory, and the same keys, traffic and
checks. It needs root, a user 'postgres', PgBouncer, openssl, a built checkout and JDK 25 as JAVA_HOME.
The folder keeps the data, about 1 GB for a million keys, and that user must be able to reach it.
"""

import argparse
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parents[1] / "bench"))
import full_size  # noqa: E402
from full_size_cluster import listener_mib, run  # noqa: E402
from study import joining, memory_group, uncache  # noqa: E402
from tables_part import CHECKOUT, cores, stolen_seconds  # noqa: E402

LIB = CHECKOUT / "cli/target/lib"
AS_POSTGRES = ["setpriv", "--reuid", "postgres", "--regid", "postgres", "--clear-groups"]
POOLERS, BACKENDS_PER_POOLER, SHARED_BUFFERS_SHARE = 2, 8, 0.55
REPLAY_NICENESS = -5
LADDER = full_size.Ladder(4, 4, (1, 2, 4, 6, 8, 10, 12, 15, 20))


class Postgres:
    """A primary and a standby, in the place of full_size_cluster.Cluster."""

    workload, shape, others = "postgres", None, ()

    def __init__(self, options: argparse.Namespace):
        self.options, self.folder = options, options.folder
        self.primary, self.standby, self.pooler = range(options.base_port, options.base_port + 3)
        self.memory_mib = listener_mib(options)
        self.java = [Path(os.environ["JAVA_HOME"], "bin/java"), "-Xms3g", "-Xmx3g", "-XX:+UseParallelGC",
                     "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
                     "-cp", f"{LIB}/internal/*:{LIB}/*", HERE / "Load.java", options.keys]
        self.running: list[subprocess.Popen[bytes]] = []
        self.group: Path | None = None

    def start(self, name: str, on: str, *words: object, capped: bool = False) -> None:
        with open(self.folder / f"{name}.log", "ab") as log:
            self.running.append(subprocess.Popen(
                [*(joining(self.group) if capped else []), "taskset", "-c", on, *AS_POSTGRES,
                 *map(str, words)], cwd=self.folder, stdout=log, stderr=log))

    def start_server(self, name: str, port: int, on: str, *settings: str) -> None:
        self.start(name, on, self.options.bin / "postgres", "-D", name, "-p", port, "-k", self.folder,
                   *(f"--{each}" for each in settings), capped=name == "standby")
        while subprocess.call([self.options.bin / "pg_isready", "-qh", "127.0.0.1", "-p", str(port)]):
            if self.running[-1].poll() is not None:
                raise RuntimeError(f"the {name} ended; see its log")
            time.sleep(0.1)

    def psql(self, port: int) -> list[object]:
        return [self.options.bin / "psql", "-h", "127.0.0.1", "-p", str(port), "-U", "postgres", "-XAt",
                "-v", "ON_ERROR_STOP=1"]

    def create(self) -> None:
        folder = self.folder
        folder.mkdir(parents=True)
        run("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
            "-keyout", folder / "key.pem", "-out", folder / "cert.pem", "-subj", "/CN=localhost")
        run("chown", "-R", "postgres", folder)
        run(*AS_POSTGRES, "env", "-C", folder, self.options.bin / "initdb", "-D", "primary", "-U", "postgres",
            "-A", "trust", "--locale=C", "-E", "UTF8", "--no-sync", "--no-data-checksums")
        with open(folder / "primary/postgresql.conf", "a") as settings:
            settings.write((HERE / "postgresql.conf").read_text())
        self.start_server("primary", self.primary, cores(0, 31), "wal_level=minimal", "max_wal_senders=0",
                          "maintenance_work_mem=6GB")
        with subprocess.Popen([*map(str, self.java)], stdout=subprocess.PIPE) as rows:
            subprocess.run([*self.psql(self.primary), "-1qf", HERE / "schema.sql"], stdin=rows.stdout,
                           check=True)
        self.close()
        self.start_server("primary", self.primary, cores(0, 31))
        run(*self.psql(self.primary), "-c", "SELECT pg_create_physical_replication_slot('standby', true)")
        self.close()
        run("cp", "-a", folder / "primary", folder / "standby")
        run("rm", "-r", folder / "standby/pg_replslot/standby")
        (folder / "standby/standby.signal").touch()

    def serve(self) -> None:
        if self.running:
            return
        self.group = memory_group("standby", self.memory_mib << 20)
        uncache(self.folder / "standby")
        self.start_server("primary", self.primary, cores(4, 11), "shared_buffers=8GB",
                          "synchronous_standby_names=*")
        self.start_server("standby", self.standby, cores(0, 1),
                          f"shared_buffers={int(SHARED_BUFFERS_SHARE * self.memory_mib)}MB",
                          f"primary_conninfo=host=127.0.0.1 port={self.primary} user=postgres",
                          *self.options.set)
        # The last statement returns once the standby has replayed the others.
        run(*self.psql(self.primary), "-c", "VACUUM (INDEX_CLEANUP ON, TRUNCATE OFF) objects",
            "-c", "CHECKPOINT", "-c", "COMMENT ON TABLE objects IS 'vacuumed'")
        run(*self.psql(self.standby), "-c", "CHECKPOINT")
        # Every commit waits for these two, so they go ahead of the readers.
        replaying = "SELECT pid FROM pg_stat_activity WHERE backend_type IN ('startup', 'walreceiver')"
        for pid in run(*self.psql(self.standby), "-c", replaying).split():
            os.setpriority(os.PRIO_PROCESS, int(pid), REPLAY_NICENESS)
        (self.folder / "pooler.ini").write_text((HERE / "pgbouncer.ini").read_text().format(
            folder=self.folder, standby=self.standby, port=self.pooler, pool=BACKENDS_PER_POOLER))
        for _ in range(POOLERS):
            self.start("pooler", cores(0, 1), self.options.pgbouncer, "pooler.ini", capped=True)

    def settle(self) -> None:
        """Every write has waited for the standby, so that cannot be behind."""

    def generator(self, *arguments: object) -> list[object]:
        given = dict(zip(arguments[::2], arguments[1::2]))
        return [*self.java, self.primary, self.pooler, self.folder / "cert.pem", given["--connections"],
                given["--threads"], given["--writes"]]

    def counters(self) -> Counter[str]:
        """Counts pages of 4 KiB, as for a listener."""
        found: Counter[str] = Counter(seconds=time.monotonic())
        for pid in (self.group / "cgroup.procs").read_text().split():
            io = dict(map(str.split, Path(f"/proc/{pid}/io").read_text().splitlines()))
            found.update(pages_read_total=int(io["read_bytes:"]) // 4096,
                         cpu_seconds_total=int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9)
        return found

    def close(self) -> None:
        while self.running:
            self.running[-1].send_signal(signal.SIGINT)
            self.running.pop().wait()
        if self.group:
            self.group.rmdir()
            self.group = None


def main() -> None:
    def absolute(path: str) -> Path:
        return Path(path).resolve()

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=absolute)
    parser.add_argument("bin", type=absolute, help="the folder of PostgreSQL 18's programs")
    parser.add_argument("rows", nargs="*", metavar="row",
                        help="lone[:RATE,...] or peak[:RATE]; without any, it only loads the keys")
    parser.add_argument("--keys", type=int, default=12_000_000)
    parser.add_argument("--pgbouncer", default="/usr/sbin/pgbouncer")
    parser.add_argument("--set", action="append", default=[], metavar="SETTING=VALUE", help="on the standby")
    parser.add_argument("--base-port", type=int, default=7400)
    full_size.add_step_options(parser)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    full_size.LADDERS["lone"] = LADDER
    servers, summary = Postgres(options), []
    try:
        if not options.folder.exists():
            servers.create()
    finally:
        servers.close()
    began, stolen = time.monotonic(), stolen_seconds()
    full_size.Study(servers, summary).measure(options.rows)
    print(f"== PostgreSQL: {options.keys / 1e6:g} million keys in {servers.memory_mib} MiB,"
          f" {full_size.time_since(began, stolen)}, no wrong answer", *summary, sep="\n")


if __name__ == "__main__":
    main()
