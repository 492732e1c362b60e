"""A cluster with TLS whose nodes each have a network namespace, so that one can be cut off."""

import json
import os
import shutil
import ssl
import subprocess
import time
from contextlib import closing
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

DEPLOY = Path(__file__).resolve().parents[2] / "deploy/haproxy"
MARK = Path(__file__).resolve().parents[1] / "cases/proxy/mark-for-stand-in"
PROXY = "10.200.0.254"
VOTERS = {f"voter-{n}": f"10.200.0.{n}" for n in range(1, 6)}
LISTENERS = {f"listener-{n}": f"10.200.0.{10 + n}" for n in range(1, 5)}
NODES = VOTERS | LISTENERS
SEEDS = ",".join(f"{host}:7100" for host in VOTERS.values())


def run(command):
    subprocess.run(command.split(), check=True)


def wait_for(what, condition, seconds=90):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.2)
    return result


class Cluster:
    """Works in the current folder, and needs an empty network namespace."""

    def __init__(self, launcher, java_options, memory):
        self.launcher = launcher
        self.launchers = dict.fromkeys([*NODES, "ledgerview"], launcher)
        self.memory = memory
        self.processes = {}
        self.withdrawn = set()
        self.environment = os.environ | {
            "QUARRY_META_NO_BUILD": "1",
            "QUARRY_META_JAVA_OPTS": java_options,
            "QUARRY_META_SEEDS": SEEDS,
            "QUARRY_META_CREDENTIALS": "cluster/admin",
            "S3_DOMAIN": "s3.test",
            "PROXY_NAME": "history",
        }

    def create(self):
        for command in (
            "link set lo up",
            "link add hub type bridge",
            f"addr add {PROXY}/24 dev hub",
            "link set hub address 02:00:00:00:00:01 up",
        ):
            run(f"ip {command}")
        for node, host in NODES.items():
            self.plug_in(node, host)
        hosts = ",".join(["s3.test", "*.s3.test", PROXY, *LISTENERS.values()])
        self.cli("init", "cluster", "--voters", SEEDS, "--host", hosts, "--memory=256MiB")
        self.tls = ssl.create_default_context(cafile="cluster/admin/ca.pem")
        lines = Path("cluster/admin/keys.env").read_text().splitlines()
        self.keys = dict(line.split("=", 1) for line in lines if "=" in line)
        self.bearer = {"Authorization": "Bearer " + self.keys["QUARRY_META_TOKEN"]}
        for node in self.launchers:
            self.start(node, *["--create"] * (node in VOTERS))
        self.await_ready(*NODES)

    def plug_in(self, node, host):
        pid = self.spawn(f"net-{node}", ["unshare", "-n", "sleep", "3600"]).pid
        wait_for(
            "a namespace", lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net")
        )
        run(f"ip link add {node} type veth peer name eth0 netns {pid}")
        run(f"ip link set {node} master hub up")
        for command in ("link set lo up", f"addr add {host}/24 dev eth0", "link set eth0 up"):
            run(f"nsenter -n -t {pid} ip {command}")

    def spawn(self, name, command, **streams):
        with open(f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                command, env=self.environment, **{"stdout": log, "stderr": log} | streams
            )
        return self.processes[name]

    def cli(self, *arguments):
        done = subprocess.run(
            [self.launcher, *arguments], env=self.environment, text=True, capture_output=True, timeout=120
        )
        if done.returncode:
            raise RuntimeError(f"{arguments}: {done.stdout}{done.stderr}")
        return done.stdout

    def mark(self, bucket):
        """There is no store here at which the command could prove the mark."""
        subprocess.run([MARK, bucket], env=self.environment, check=True)

    def start(self, node, *extra):
        if node == "ledgerview":
            self.spawn(node, [self.launchers[node], "ledgerview", "run", "--database=views.db"])
            return
        if node in VOTERS:
            arguments = ["node", f"--config=cluster/{node}/node.json", *extra]
        else:
            arguments = [
                "listener",
                f"--id={node}",
                "--credentials=cluster/listener",
                f"--seeds={SEEDS}",
                f"--listen={NODES[node]}:7100",
                f"--data-dir={node}",
                f"--memory={self.memory}",
            ]
        namespace = str(self.processes[f"net-{node}"].pid)
        self.spawn(node, ["nsenter", "-n", "-t", namespace, self.launchers[node], *arguments])

    def start_proxy(self):
        """Runs the shipped configuration. What it would send to Quarry gets 503."""
        folder = Path("cluster/listener")
        Path("s3.pem").write_text((folder / "certificate.pem").read_text() + (folder / "key.pem").read_text())
        Path("limited-keys.txt").touch()
        site = (DEPLOY / "site.cfg").read_text()
        for old, new in {
            " :443": f" {PROXY}:7102",
            "    server listener-1 10.0.1.1:7102\n": "",
            "server listener-2 10.0.1.2:7102": "\n    ".join(
                f"server {n} {h}:7102" for n, h in LISTENERS.items()
            ),
            "server quarry-1 10.0.2.1:443": "http-request return status 503",
            "quarry-meta-ca.pem": "cluster/admin/ca.pem",
            "quarry-ca.pem": "cluster/admin/ca.pem",
            "/etc/haproxy/": "",
        }.items():
            site = site.replace(old, new)
        assert "10.0." not in site
        Path("site.cfg").write_text(site)
        self.spawn("proxy", ["haproxy", "-db", "-f", DEPLOY / "haproxy.cfg", "-f", "site.cfg"])

    def signal(self, node, number):
        self.processes[node].send_signal(number)

    def link(self, node, connected):
        run(f"ip link set {node} {'master hub' if connected else 'nomaster'}")

    def folder(self, node):
        return f"cluster/{node}/data" if node in VOTERS else node

    def get(self, node, path):
        connection = HTTPSConnection(NODES[node], 7101, timeout=2, context=self.tls)
        try:
            connection.request("GET", path, headers=self.bearer)
            return connection.getresponse().read().decode()
        except (OSError, HTTPException):
            return ""
        finally:
            connection.close()

    def post(self, node, operation, body):
        """Returns False if the node says that nothing was done."""
        connection = HTTPSConnection(NODES[node], 7101, timeout=20, context=self.tls)
        with closing(connection):
            headers = self.bearer | {"Content-Type": "application/json"}
            connection.request("POST", "/v1/" + operation, json.dumps(body), headers)
            reply = connection.getresponse()
            assert reply.status in (200, 503), reply.read()
            return reply.status == 200

    def status(self, node):
        return json.loads(self.get(node, "/v1/status") or "{}")

    def leader(self):
        return wait_for(
            "a leader", lambda: next((v for v in VOTERS if self.status(v).get("role") == "leader"), None)
        )

    def await_ready(self, *nodes):
        for node in nodes:
            wait_for(f"{node} to be ready", lambda: node not in NODES or self.status(node).get("ready"))

    def close(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        cluster_id = json.loads(Path("cluster/voter-1/node.json").read_text())["clusterId"]
        for mark in Path("/dev/shm/quarry-meta-root").glob(f"{cluster_id}.*"):
            mark.unlink()

    def delete_data(self):
        for node in NODES:
            shutil.rmtree(self.folder(node))
