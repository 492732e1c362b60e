#!/usr/bin/env python3
"""Times 'upgrade --store' at the example store, for buckets that three voters of 0.5.0 have marked.

Usage: testing/bench/marks.py FOLDER_OF_0.5.0 NEW_FOLDER BUCKETS
"""

import http.client
import json
import os
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

OLD, NEW = Path(sys.argv[1], "quarry-meta").absolute(), Path(__file__).absolute().parents[2] / "quarry-meta"
HOME, BUCKETS = Path(sys.argv[2]).absolute(), int(sys.argv[3])
SEEDS = "127.0.0.1:7100,127.0.0.1:7110,127.0.0.1:7120"
CALLERS = 32
running = {}


def start(name, *command):
    with open(HOME / f"{name}.log", "a") as log:
        running[name] = subprocess.Popen(command, stdout=log, stderr=log)


def start_voter(build, number):
    start(f"voter-{number}", build, "node", "--config", HOME / f"voter-{number}/node.json")


def run(*command):
    subprocess.run([*command, "--timeout=120"], check=True, stdout=subprocess.DEVNULL)


def create(first, token):
    trust = ssl.create_default_context(cafile=HOME / "admin/ca.pem")
    node = http.client.HTTPSConnection("127.0.0.1", 7101, context=trust)
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    for number in range(first, BUCKETS, CALLERS):
        body = json.dumps({"bucket": f"bucket-{number}", "countBlobs": True})
        node.request("POST", "/v1/create-bucket", body, headers)
        reply = node.getresponse()
        assert reply.read() and reply.status == 200, reply.status


def processor_seconds():
    stats = {name: Path(f"/proc/{each.pid}/stat").read_text().split() for name, each in running.items()}
    used = {name: sum(map(int, stat[13:15])) / os.sysconf("SC_CLK_TCK") for name, stat in stats.items()}
    return used | {"command": os.times().children_user + os.times().children_system}


def measure():
    subprocess.run([OLD, "init", HOME, "--voters", SEEDS, "--host=127.0.0.1"], check=True)
    keys = dict(line.split("=", 1) for line in (HOME / "admin/keys.env").read_text().split())
    os.environ.update(QUARRY_META_SEEDS=SEEDS, QUARRY_META_CREDENTIALS=str(HOME / "admin"),
                      AWS_ACCESS_KEY_ID="operator", AWS_SECRET_ACCESS_KEY="secret", AWS_REGION="us-east-1")
    for number in (1, 2, 3):
        start_voter(OLD, number)
    run(OLD, "bootstrap")
    with ThreadPoolExecutor(CALLERS) as callers:
        list(callers.map(lambda first: create(first, keys["QUARRY_META_TOKEN"]), range(CALLERS)))
    run(OLD, "update-bucket", "--all", "--complete")
    for number in (1, 2, 3):
        running[f"voter-{number}"].terminate()
        running[f"voter-{number}"].wait()
        start_voter(NEW, number)
        time.sleep(10)
    mount = subprocess.check_output(["findmnt", "-no", "TARGET", "-T", HOME], text=True).split()[0]
    start("store", NEW, "example-store", "--folder", HOME / "blobs", "--mount", mount, "--timeout=120")
    while "Serving S3" not in (HOME / "store.log").read_text():
        assert running["store"].poll() is None, (HOME / "store.log").read_text()
        time.sleep(0.2)
    before, began = processor_seconds(), time.monotonic()
    with open(HOME / "upgrade.log", "w") as log:
        code = subprocess.run([NEW, "upgrade", "--store=http://127.0.0.1:9000"], stdout=log).returncode
    used = {name: round(now - before[name]) for name, now in processor_seconds().items()}
    print("Processor seconds:", used)
    print(f"{(HOME / 'upgrade.log').read_text().count('Proved')} proofs in {time.monotonic() - began:.0f} s")
    return code


try:
    sys.exit(measure())
finally:
    for each in running.values():
        each.kill()
