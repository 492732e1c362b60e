"""What the studies of large stores share: a node in a memory cgroup, and the command line."""

import argparse
import json
import os
import subprocess
import time
import uuid
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from machines_host import Metrics

QUARRY = os.environ.get("QUARRY", str(Path(__file__).resolve().parents[2] / "quarry-meta"))
BYTES_PER_KEY = 8.6


def say(text: str) -> None:
    print(time.strftime("%T"), text, flush=True)


def files_in(folder: Path) -> list[Path]:
    return [Path(parent, name) for parent, _, names in os.walk(folder) for name in names]


def disk_bytes(folder: Path) -> int:
    """Counts hard links once. Files may vanish meanwhile, so du's exit code says nothing."""
    return int(subprocess.run(["du", "-sb", folder], capture_output=True, check=False).stdout.split()[0])


def uncache(folder: Path) -> None:
    """Pages that are already cached would stay on another group's account."""
    for path in files_in(folder):
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def parent_group() -> Path:
    lines = [line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines()]
    own = next((path for _, kinds, path in lines if kinds == "memory"), "")
    return Path(os.environ.get("PARENT_GROUP", "/sys/fs/cgroup/memory" + own))


def memory_group(name: str, limit_bytes: int) -> Path:
    group = parent_group() / f"quarry-meta-{os.getpid()}-{name}"
    group.mkdir(exist_ok=True)
    limit = group / "memory.max"
    (limit if limit.exists() else group / "memory.limit_in_bytes").write_text(str(limit_bytes))
    return group


def joining(group: Path) -> list[str]:
    """The words that make a command run in a cgroup."""
    return ["sh", "-c", 'echo $$ >"$0" && exec "$@"', str(group / "cgroup.procs")]


class Node:
    """A node's process, pinned to some cores, in a memory cgroup of its own."""

    def __init__(self, options: argparse.Namespace, name: str, place: int, cores: str,
                 quarry: Path | str = QUARRY):
        self.folder: Path = options.folder / name
        self.cores, self.quarry = cores, quarry
        self.cap = max(int(BYTES_PER_KEY * options.keys), options.least_mib << 20)
        self.name = f"{options.folder.name}-{name}"
        self.process: subprocess.Popen[bytes] | None = None
        config = self.folder / "node.json"
        if not config.exists():
            self.folder.mkdir(parents=True, exist_ok=True)
            config.write_text(json.dumps({
                "version": 1, "id": name, "role": name.split("-")[0].upper(),
                "clusterId": cluster_id(options.folder) if place else str(uuid.uuid4()),
                "listen": f"127.0.0.1:{options.base_port + 3 * place}", "dataDir": "data",
                "voters": [{"id": "voter-1", "address": f"127.0.0.1:{options.base_port}"}],
            }))
        settings = json.loads(config.read_text())
        self.data: Path = self.folder / settings["dataDir"]
        self.address: str = settings["listen"]
        self.port = int(self.address.rpartition(":")[2])
        self.admin = options.folder / "admin" if settings.get("credentials") else None

    def start(self, *arguments: str, capped: bool = True, env: dict[str, str] | None = None) -> None:
        if self.process:
            return
        self.last_start = partial(self.start, *arguments, capped=capped, env=env)
        self.group = memory_group(self.name, self.cap if capped else 1 << 50)
        uncache(self.data)
        self.started = time.monotonic()
        with open(self.folder / "output.log", "ab") as log:
            self.process = subprocess.Popen(
                [*joining(self.group), "taskset", "-c", self.cores, self.quarry, "node",
                 "--config", self.folder / "node.json", *arguments],
                stdout=log, stderr=log, env=os.environ | (env or {}))

    def stop(self, kill: bool = False) -> None:
        if self.process:
            self.process.kill() if kill else self.process.terminate()
            self.process.wait()
            self.process = None
            self.group.rmdir()

    def restart(self) -> float:
        """Kills the node, and returns the seconds until it is ready again."""
        self.stop(kill=True)
        self.last_start()
        return self.await_metric("ready")

    def credentials(self, _: str) -> Path | None:
        return self.admin

    def metric(self, name: str) -> float:
        return self.metrics([name])[0]

    def metrics(self, names: Sequence[str]) -> list[float]:
        """Zeros while the node does not answer."""
        if self.process and self.process.poll() is not None:
            raise RuntimeError(f"{self.folder.name} ended with {self.process.returncode}; see its log")
        rows = [line.split() for line in Metrics(self).get("/metrics", timeout=10).splitlines() if line]
        return [sum(float(row[1]) for row in rows if row[0] == "quarry_meta_" + name) for name in names]

    def await_metric(self, name: str, least: float = 1, most_seconds: float = 3600) -> float:
        """Returns the seconds since the process started."""
        deadline = time.monotonic() + most_seconds
        while self.metric(name) < least:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{self.folder.name}'s {name} stayed under {least:g} for {most_seconds} s")
            time.sleep(0.1)
        return time.monotonic() - self.started

    def disk_reads(self) -> int:
        """In pages of 4 KiB."""
        assert self.process
        lines = Path(f"/proc/{self.process.pid}/io").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith("read_bytes")) // 4096


def cluster_id(folder: Path) -> str:
    return json.loads((folder / "voter-1" / "node.json").read_text())["clusterId"]


def run_on(cores: str, *arguments: object) -> "subprocess.Popen[bytes]":
    return subprocess.Popen(["taskset", "-c", cores, QUARRY, *map(str, arguments)])


def study_parser(description: str, steps: Sequence[str] | None = None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("keys", type=int)
    parser.add_argument("steps", nargs="+", metavar="step", choices=steps)
    parser.add_argument("--seconds", type=int, default=60, help="of each measured run")
    parser.add_argument("--base-port", type=int, default=7100)
    parser.add_argument("--voter-cores", default="0-3")
    return parser
