"""One machine of a plan that machines.py has made: its folders, its jobs and its node's metrics."""
import http.client
import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

HERE = Path(__file__).resolve().parent
QUARRY = os.environ.get("QUARRY", str(HERE / "../../quarry-meta"))

# Above a node's native port.
HTTP, BARE = 1, 3
PORTS = 4

ROLES = ("voters", "listeners", "generators", "observers")

METRICS = ("is_leader term ready children cpu_seconds_total peer_sent_bytes_total relayed_bytes_total"
           " snapshot_sent_bytes_total reads_total refused_reads_total writes_total checks_total"
           " keys parent_changes_total uncached_reads_total snapshot_received_bytes_total routed_ranges"
           " catch_up_remaining_bytes merge_backlog_ratio memory_ratio connections pages_read_total"
           " staleness_seconds applied_index store_bytes store_written_bytes_total").split()
TIMERS = re.compile(r"\w+_seconds_(sum|count)\b")

# Ledgerview gets these to itself, if that leaves the generator beside it at least twice as many.
LEDGERVIEW_CORES = 2


def split(address, above=0):
    host, port = address.rsplit(":", 1)
    return [host, str(int(port) + above)]


def addresses_at(folder, at):
    """Returns the plan's addresses on a host, or the one that has a given host and port."""
    plan = json.loads((folder / "plan.json").read_text())
    found = [address for role in ROLES for address in plan[role] if at in (address, split(address)[0])]
    return found or sys.exit(f"the plan has no machine at {at}")


class Machine:
    """One address of the plan, with its folders."""

    def __init__(self, args, address):
        self.folder = args.plan.resolve()
        self.plan = json.loads((self.folder / "plan.json").read_text())
        self.address = address
        roles = [role for role in ROLES if self.address in self.plan[role]]
        self.role = roles[0][:-1]
        self.number = self.plan[roles[0]].index(self.address) + 1
        self.is_node = self.role in ("voter", "listener")
        self.name = f"{self.role}-{self.number}"
        self.data = args.data.resolve() / self.name
        self.results = args.results.resolve() / self.name
        self.results.mkdir(parents=True, exist_ok=True)
        self.data.mkdir(parents=True, exist_ok=True)
        self.seeds = ",".join(self.plan["voters"])

    def credentials(self, name):
        """Returns a private copy, since copying the plan here may have opened its keys to all."""
        copy = self.data / name
        if not copy.exists():
            shutil.copytree(self.folder / "cluster" / name, copy)
            for file in copy.iterdir():
                file.chmod(0o600)
        return copy

    def client(self, *words):
        return [QUARRY, *words, "--seeds", self.seeds, "--credentials", self.credentials("admin")]

    def pid(self, job):
        """Returns the id of a job that still runs. Its start time tells it from a later process."""
        try:
            pid, began = (self.data / f"{job}.pid").read_text().split()
            return int(pid) if began_at(pid) == began else None
        except (FileNotFoundError, ProcessLookupError, ValueError):  # A power cut can empty the file.
            return None

    def pinned(self, to_ledgerview):
        """Returns the start of a command that keeps Ledgerview and the generator beside it apart."""
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) < 3 * LEDGERVIEW_CORES:
            return []
        own = cores[-LEDGERVIEW_CORES:] if to_ledgerview else cores[:-LEDGERVIEW_CORES]
        return ["taskset", "-c", ",".join(map(str, own))]

    def step(self, name):
        """Returns the command for another step on this machine."""
        return [sys.executable, HERE / "machines.py", name, "--plan", self.folder, "--at", self.address,
                "--data", self.data.parent, "--results", self.results.parent]

    def spawn(self, job, *command):
        """Starts a job that outlives this command, unless it runs already."""
        if self.pid(job) is None:
            with open(self.results / f"{job}.log", "a") as log:
                pid = subprocess.Popen([str(word) for word in command], stdin=subprocess.DEVNULL,
                                       stdout=log, stderr=log, start_new_session=True).pid
            (self.data / f"{job}.pid").write_text(f"{pid} {began_at(pid)}")

    def end(self, job, how):
        if pid := self.pid(job):
            os.kill(pid, how)
        while self.pid(job):
            time.sleep(0.05)

    def tail(self, job, characters=1500):
        return (self.results / f"{job}.log").read_text()[-characters:]

    def note(self, file, **fields):
        with open(self.results / f"{file}.jsonl", "a") as lines:
            print(json.dumps(fields), file=lines)


def sleep_until(epoch_seconds):
    time.sleep(max(0, epoch_seconds - time.time()))


def began_at(pid):
    state, *fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return None if state == "Z" else fields[18]


def thread_seconds(pid):
    """Returns how long a process's live threads ran, and queued for a core, by their names less numbers."""
    seconds = Counter()
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            name = re.sub(r"[-#\d\s]+$", "", (task / "comm").read_text())
            ran, queued, _ = (task / "schedstat").read_text().split()
            seconds.update({"thread_" + name: int(ran) / 1e9, "queued_" + name: int(queued) / 1e9})
        except (FileNotFoundError, ProcessLookupError):  # It has just ended.
            continue
    return seconds


def machine_counters():
    """Returns the kernel's counters for this machine's processors, disks and TCP."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    counters = Counter(ticks=sum(ticks), idle_ticks=ticks[3] + ticks[4], nice_ticks=ticks[1],
                       kernel_ticks=ticks[2] + ticks[5] + ticks[6], disk_wait_ticks=ticks[4],
                       stolen_ticks=ticks[7])
    for disk in Path("/sys/block").iterdir():
        if (disk / "device").exists():
            stat = [int(word) for word in (disk / "stat").read_text().split()]
            counters.update(disk_reads=stat[0], disk_read_ms=stat[3], disk_written_bytes=512 * stat[6],
                            disk_busy_ms=stat[9])
    tcp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line]
    counters.update({name: int(count) for name, count in zip(*tcp) if name.endswith("Segs")})
    return counters


class Metrics:
    """A node's metrics, over one connection so that sampling costs it no handshakes."""

    def __init__(self, machine, address=None):
        admin = machine.credentials("admin")
        self.headers, self.tls = {}, None
        if admin:
            lines = (admin / "keys.env").read_text().split()
            keys = dict(line.split("=", 1) for line in lines if "=" in line)
            self.headers = {"Authorization": "Bearer " + keys["QUARRY_META_TOKEN"]}
            self.tls = ssl.create_default_context(cafile=admin / "ca.pem")
        self.address = tuple(split(address or machine.address, HTTP))
        self.connection = http.client.HTTPConnection("node.quarry-meta.internal" if admin else "localhost")

    def get(self, path, timeout=1):
        """Returns nothing while the node does not answer."""
        try:
            if self.connection.sock is None:
                plain = socket.create_connection(self.address, timeout=timeout)
                self.connection.sock = (
                    self.tls.wrap_socket(plain, server_hostname=self.connection.host) if self.tls else plain)
            self.connection.request("GET", path, headers=self.headers)
            return self.connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return ""

    def read(self):
        lines = self.get("/metrics").splitlines()
        pairs = (line.removeprefix("quarry_meta_").rsplit(" ", 1) for line in lines if " " in line)
        return {name: float(value) for name, value in pairs
                if name in METRICS or name.startswith("voter_") or TIMERS.match(name)}
