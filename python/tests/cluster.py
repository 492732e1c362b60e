"""Three voters, two listeners, the example store and HAProxy, with TLS, from this checkout's build."""

import itertools
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COMMAND = os.environ.get("QUARRY_META", str(ROOT / "quarry-meta"))
VOTERS = ("voter-1", "voter-2", "voter-3")
LISTENERS = ("listener-1", "listener-2")
KEY = {"key": "AKIAQUARRYTENANT0001", "secret": "issued/by+Quarry"}
LIMITED_KEY = {"key": "AKIAQUARRYTENANT0002", "secret": "limited/by+Quarry"}
WHOLE_HEADERS = {"contentType": "text/plain", "userMetadata": {":headers": "whole"}}


def eventually(condition: Callable[[], object], seconds: float = 120) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"waited {seconds} s for {condition}"
        time.sleep(0.1)


def is_open(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Cluster:
    """It takes ports from 7110 to 8443, so run it in a network namespace, as .ci/python does."""

    def __init__(self, folder: Path, host: str = "127.0.0.1", heap: str = "512m") -> None:
        self.folder = folder
        self.host = host
        self.ports = dict(zip(VOTERS + LISTENERS, (7110, 7120, 7130, 7210, 7220)))
        self.proxy = f"https://{host}:8443"
        self.store = "http://127.0.0.1:8400"
        self.tenant = folder / "cluster/tenant"
        self.ca_file = str(self.tenant / "ca.pem")
        self._seeds = ",".join(f"{host}:{self.ports[voter]}" for voter in VOTERS)
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._environment = {
            **os.environ, "QUARRY_META_JAVA_OPTS": f"-Xmx{heap}", "QUARRY_META_SEEDS": self._seeds,
            "QUARRY_META_CREDENTIALS": str(folder / "cluster/admin"), "S3_DOMAIN": "s3.test",
            "PROXY_SECRET": "5" * 64, "PROXY_NAME": str(folder / "proxy")}

    def __enter__(self) -> "Cluster":
        try:
            self._start_all()
        except BaseException:
            self.__exit__()
            for log in self.folder.glob("*.log"):
                print(log.name, log.read_text()[-2000:])
            raise
        return self

    def __exit__(self, *failure: object) -> None:
        for name in list(self._processes):
            self.kill(name)

    def _start_all(self) -> None:
        keys = [f"{key['key']} {key['secret']}" for key in (KEY, LIMITED_KEY)]
        (self.folder / "adopted.txt").write_text(f"tenant {keys[0]} whole\ntenant {keys[1]} limited\n")
        self._write_secret("store-keys.txt", f"{keys[0]} write\n{keys[1]} read\n")
        self.run("init", "cluster", "--voters", self._seeds, "--host", self.host)
        self.run("credentials", "add", "cluster", "tenant", "--role", "read", "--bucket", "t-*")
        self.run("credentials", "adopt", "cluster", "adopted.txt")
        self._write_secret("cluster/listener/forwarding.json", json.dumps(
            {"store": self.store, "proxySecrets": [self._environment["PROXY_SECRET"]]}))
        for voter in VOTERS:
            self.start(voter, "--create")
        for listener in LISTENERS:
            self.start(listener)
        self.await_nodes()
        mount = next(folder for folder in (self.folder, *self.folder.parents) if folder.is_mount())
        self._spawn("store", COMMAND, "example-store", "--timeout", "120", "--folder", "blobs", "--mount",
                    str(mount), "--keys", "store-keys.txt", "--listen", "127.0.0.1:8400", "--host", "s3.test")
        eventually(lambda: is_open(8400))
        self._start_proxy()

    def _start_proxy(self) -> None:
        listener = self.folder / "cluster/listener"
        self._write_secret("s3.pem", "".join((listener / f"{name}.pem").read_text()
                                             for name in ("certificate", "key")))
        site = (ROOT / "deploy/haproxy/site.cfg").read_text()
        for pattern, replacement in {
            r"/etc/haproxy/\S*ca\.pem": self.ca_file,
            "/etc/haproxy/limited": "cluster/authority/limited",
            "/etc/haproxy/": "",
            r"10\.0\.2\.1:443": "127.0.0.1:8400 no-ssl",
            ":443": ":8443",
            r"10\.0\.1\.(.):7102": r"127.0.0.1:72\g<1>2 port 72\g<1>1",
        }.items():
            site = re.sub(pattern, replacement, site)
        (self.folder / "site.cfg").write_text(site)
        self._spawn("proxy", "haproxy", "-db", "-f", f"{ROOT}/deploy/haproxy/haproxy.cfg", "-f", "site.cfg")
        eventually(lambda: is_open(8443))

    def _write_secret(self, name: str, text: str) -> None:
        (self.folder / name).touch(0o600)
        (self.folder / name).write_text(text)

    def _spawn(self, name: str, *command: str) -> None:
        with open(self.folder / f"{name}.log", "ab") as log:
            self._processes[name] = subprocess.Popen(command, cwd=self.folder, env=self._environment,
                                                     stdout=log, stderr=log)

    def run(self, *arguments: str) -> str:
        return subprocess.check_output([COMMAND, *arguments], cwd=self.folder, env=self._environment,
                                       text=True)

    def mark(self, bucket: str) -> None:
        """Marks an existing bucket complete."""
        script = ROOT / "testing/cases/proxy/mark-for-stand-in"
        subprocess.run([script, bucket], env=self._environment, check=True)

    def start(self, node: str, *options: str) -> None:
        port = self.ports[node]
        if node in VOTERS:
            self._spawn(node, COMMAND, "node", "--config", f"cluster/{node}/node.json", *options)
        else:
            self._spawn(node, COMMAND, "listener", "--id", node, "--credentials", "cluster/listener",
                        "--seeds", self._seeds, "--data-dir", node, "--listen", f"0.0.0.0:{port}",
                        "--advertise", f"{self.host}:{port}")

    def kill(self, name: str) -> None:
        process = self._processes.pop(name)
        process.kill()
        process.wait()

    def pause(self, name: str) -> None:
        self._processes[name].send_signal(signal.SIGSTOP)

    def heal(self) -> None:
        for process in self._processes.values():
            process.send_signal(signal.SIGCONT)
        for node in self.ports.keys() - self._processes.keys():
            self.start(node)
        self.await_nodes()

    def await_nodes(self) -> None:
        def is_ready(node: str) -> bool:
            try:
                return urllib.request.urlopen(f"http://{self.address(node)}/readyz", timeout=5).status == 200
            except OSError:
                return False

        eventually(lambda: all(map(is_ready, self.ports)))

    def address(self, node: str) -> str:
        """Of its JSON port."""
        return f"{self.host}:{self.ports[node] + 1}"

    def options(self, **more: object) -> dict[str, object]:
        """For a new file system on the proxy."""
        return {"endpoint_url": self.proxy, "client_kwargs": {"verify": self.ca_file}, **KEY,
                "skip_instance_cache": True, **more}

    def call(self, operation: str, node: str = "voter-1", **fields: object) -> dict:
        """A call of the JSON API, as the administrator."""
        token = (self.folder / "cluster/admin/keys.env").read_text().split()[0].partition("=")[2]
        request = urllib.request.Request(
            f"https://{self.address(node)}/v1/{operation}", json.dumps(fields).encode(),
            {"Content-Type": "application/json", "Authorization": f"Bearer {token}"})
        tls = ssl.create_default_context(cafile=self.ca_file)
        with urllib.request.urlopen(request, context=tls) as reply:
            return json.load(reply)

    def put(self, bucket: str, records: Iterable[dict[str, object]]) -> None:
        """These have no data, so they can be listed and stated, but not read."""
        records = iter(records)
        while batch := [{"op": "put", **record} for record in itertools.islice(records, 1000)]:
            self.call("batch", bucket=bucket, ops=batch)
