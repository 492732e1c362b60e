"""Times signed S3 reads on a quarry-meta listener and on SeaweedFS, alternately, on the same core.

Needs botocore, taskset, JDK 25 as JAVA_HOME, and `weed` on the path. Everything binds to loopback.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote, urlsplit

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

HERE = Path(__file__).resolve().parent
BUCKET = "compare"
KEYS_PER_DIRECTORY = 1000


class Server(NamedTuple):
    """A running S3 endpoint, and the process that answers its reads."""

    name: str
    endpoint: str
    credentials: Credentials
    pid: int


@contextmanager
def running(command: list[str], log: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Runs a server until the block ends."""
    with log.open("w") as out, subprocess.Popen(command, stdout=out, stderr=out) as process:
        try:
            yield process
        finally:
            process.terminate()


def start_ours(stack: ExitStack, work: Path, port: int, core: str) -> Server:
    """Three voters on any core, and one listener on the measured one."""
    folder = work / "quarry-meta"
    command = [str(HERE.parents[1] / "quarry-meta"), "up", "--dir", str(folder), "--voters", "3"]
    command += ["--listeners", "1", "--base-port", str(port), "--listener-cores", core]
    process = stack.enter_context(running(command, work / "quarry-meta.log"))
    while not (folder / "cluster.json").exists():
        if process.poll() is not None:
            raise SystemExit((work / "quarry-meta.log").read_text())
        time.sleep(0.2)
    cluster = json.loads((folder / "cluster.json").read_text())
    listener, keys = cluster["nodes"][-1], cluster["s3Credentials"]
    credentials = Credentials(keys["accessKey"], keys["secretKey"])
    return Server("quarry-meta", listener["s3"], credentials, listener["pid"])


def start_seaweed(stack: ExitStack, work: Path, port: int, core: str) -> Server:
    """Master, volume server, filer and gateway in one process, on the measured core."""
    key = {"accessKey": "compare", "secretKey": "compare-secret"}
    identity = {"name": "compare", "credentials": [key], "actions": ["Admin"]}
    (work / "s3.json").write_text(json.dumps({"identities": [identity]}))
    (work / "seaweed").mkdir()
    command = ["taskset", "-c", core, "weed", "server", "-ip=127.0.0.1", f"-dir={work}/seaweed"]
    command += ["-master.telemetry=false", "-s3", f"-s3.config={work}/s3.json", "-s3.port.iceberg=0"]
    parts = ("master", "volume", "filer", "s3")
    command += [f"-{part}.port={port + i}" for i, part in enumerate(parts)]
    process = stack.enter_context(running(command, work / "seaweed.log"))
    endpoint = f"http://127.0.0.1:{port + parts.index('s3')}"
    while process.poll() is None:
        try:
            urllib.request.urlopen(endpoint + "/status").close()
            return Server("SeaweedFS", endpoint, Credentials(*key.values()), process.pid)
        except urllib.error.URLError:
            time.sleep(0.5)
    raise SystemExit((work / "seaweed.log").read_text())


def replay(server: Server, method: str, paths: Iterable[str], seconds: int) -> dict[str, float]:
    """Signs the requests, and has Replay.java send them: once each if seconds is 0."""
    host = urlsplit(server.endpoint).netloc
    signer = S3SigV4Auth(server.credentials, "s3", "us-east-1")
    requests = []
    for path in paths:
        request = AWSRequest(method, server.endpoint + path)
        signer.add_auth(request)
        headers = {"Host": host, "Content-Length": "0", **request.headers}
        lines = [f"{method} {path} HTTP/1.1", *(f"{k}: {v}" for k, v in headers.items())]
        requests.append("\r\n".join(lines) + "\r\n\r\n")
    java = str(Path(os.environ["JAVA_HOME"], "bin", "java"))
    command = [java, str(HERE / "Replay.java"), host, str(seconds), str(server.pid)]
    text = "".join(requests).encode()
    return json.loads(subprocess.run(command, input=text, stdout=subprocess.PIPE, check=True).stdout)


def main() -> None:
    """Loads both servers with the same keys, then times each kind of read on each in turn."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--core", default="0", help="the core that serves reads")
    parser.add_argument("--keys", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--base-port", type=int, default=21000)
    options = parser.parse_args()

    directories = [f"warehouse/events/day={d:04}/" for d in range(options.keys // KEYS_PER_DIRECTORY)]
    keys = [
        f"/{BUCKET}/" + quote(f"{directory}part-{random.getrandbits(192):048x}.zstd.parquet")
        for directory in directories
        for _ in range(KEYS_PER_DIRECTORY)
    ]
    random.shuffle(keys)
    pages = [f"/{BUCKET}?delimiter=%2F&list-type=2&prefix={quote(d, safe='')}" for d in directories]

    with ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        servers = [
            start_ours(stack, work, options.base_port, options.core),
            start_seaweed(stack, work, options.base_port + 100, options.core),
        ]
        for server in servers:
            replay(server, "PUT", [f"/{BUCKET}"], 0)
            replay(server, "PUT", keys, 0)
        for run in ("warm-up", "1", "2", "3"):
            for server in servers:
                heads = replay(server, "HEAD", keys, options.seconds)
                lists = replay(server, "GET", pages, options.seconds)
                print(
                    f"{run:8}{server.name:12}"
                    f"{heads['requests'] / heads['seconds']:9,.0f} HeadObject/s"
                    f" on {heads['cpuSeconds'] / heads['seconds']:.2f} cores"
                    f"{lists['keys'] / lists['seconds']:12,.0f} listed entries/s"
                    f" on {lists['cpuSeconds'] / lists['seconds']:.2f} cores",
                    flush=True,
                )


if __name__ == "__main__":
    main()
