"""A whole site of unchanged programs on loopback: voters, listeners, SeaweedFS, the recorder and HAProxy.

Run from the root of a checkout. It needs target/s3-tools and target/spark, as the product's own tests do.
Hadoop runs on $SPARK_JAVA, or else on the system's java, as in testing/spark/run.
"""
import gzip
import hashlib
import http.client
import json
import os
import queue
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote, unquote_plus

HERE = Path(__file__).resolve().parent
ROOT = Path.cwd()
PRODUCT = ROOT / os.environ.get("PRODUCT", "quarry-meta")
TOOLS = ROOT / "target/s3-tools/bin"
BASE = int(os.environ.get("CASE_PORT", 27000))
CONTROL = "--control" in sys.argv
KEY, SECRET, DOMAIN = "AKIAQUARRYTENANT0001", "issued-by-Quarry", "s3.test"
SMALL = "-Xmx384m -XX:-AlwaysPreTouch -XX:-UseTransparentHugePages -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
PROXY, RECORDER, STORE = BASE + 30, BASE + 31, BASE + 40
BEGAN = time.monotonic()

if not os.environ.get("IN_S3_TOOLS"):
    if not (TOOLS / "python").exists():
        print("SET-UP FAILED: expected target/s3-tools, which is missing")
        sys.exit(2)
    os.execve(TOOLS / "python", [TOOLS / "python", "-B", *sys.argv], {**os.environ, "IN_S3_TOOLS": "1"})

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
os.environ["no_proxy"] = "*"
import boto3
from botocore.config import Config


class SetUpFailed(Exception):
    pass


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def need(what, probe, seconds=90):
    deadline, problem = time.monotonic() + seconds, ""
    while time.monotonic() < deadline:
        try:
            if result := probe():
                return result
        except Exception as error:
            problem = repr(error)
        time.sleep(0.2)
    raise SetUpFailed(f"no {what} within {seconds} s {problem}")


class Site:
    def __init__(self, voters=1, listeners=2):
        self.dir = Path(tempfile.mkdtemp(prefix="site-"))
        self.running = {}
        self.sockets = []
        self.groups = {}
        self.voters = {f"voter-{n + 1}": BASE + 3 * n for n in range(voters)}
        self.listeners = {f"listener-{n + 1}": BASE + 15 + 3 * n for n in range(listeners)}
        self.ports = self.voters | self.listeners
        self.seeds = ",".join(f"127.0.0.1:{port}" for port in self.voters.values())
        self.folder = "cluster"
        self.haproxy = "haproxy"
        self.proxy_files = self.site_files = Path(os.environ.get("PROXY_FILES", ROOT / "deploy/haproxy"))
        self.tenants = {"tenant": (KEY, "write", "lake*")}
        self.ca = str(self.dir / "cluster/tenant/ca.pem")
        self.env = {**os.environ, "QUARRY_META_JAVA_OPTS": SMALL, "QUARRY_META_SEEDS": self.seeds,
                    "AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET, "AWS_REGION": "us-east-1",
                    "AWS_CA_BUNDLE": self.ca, "SSL_CERT_FILE": self.ca, "STORE_PORT": str(STORE),
                    "S3_DOMAIN": DOMAIN, "PROXY_NAME": str(self.dir / "proxy"), "TMPDIR": str(self.dir)}
        self.env.pop("AWS_SESSION_TOKEN", None)

    def cli(self, *words, check=True, admin=True):
        env = self.env | ({"QUARRY_META_CREDENTIALS": f"{self.dir}/{self.folder}/admin"} if admin else {})
        done = subprocess.run([PRODUCT, *map(str, words)], cwd=self.dir, env=env, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=180)
        if check and done.returncode:
            raise SetUpFailed(f"{words} exited with {done.returncode}: {done.stdout[-600:]}")
        return done

    def spawn(self, name, *command):
        with open(self.dir / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen(list(map(str, command)), cwd=self.dir, env=self.env,
                                                  stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                                  group=self.groups.get(name))

    def send(self, name, number):
        self.running[name].send_signal(number)

    def kill(self, name, number=signal.SIGKILL):
        process = self.running.pop(name)
        process.send_signal(number)
        process.wait()

    def init(self):
        self.cli("init", self.folder, "--voters", self.seeds, "--host", f"127.0.0.1,{DOMAIN},*.{DOMAIN}", admin=False)
        for name, (_, role, buckets) in self.tenants.items():
            self.cli("credentials", "add", self.folder, name, f"--role={role}", f"--bucket={buckets}", admin=False)
        (self.dir / "keys.txt").write_text("".join(f"{name} {key} {SECRET} whole\n" for name, (key, *_) in self.tenants.items()))
        self.cli("credentials", "adopt", self.folder, "keys.txt", admin=False)

    def start_node(self, name, *flags):
        if name in self.voters:
            self.spawn(name, PRODUCT, "node", "--config", f"{self.folder}/{name}/node.json", *flags)
        else:
            self.spawn(name, PRODUCT, "listener", "--id", name, "--credentials", f"{self.folder}/listener",
                       "--seeds", self.seeds, "--data-dir", f"{self.folder}/{name}/data",
                       "--listen", f"127.0.0.1:{self.ports[name]}", *flags)

    def ready(self, name):
        link = http.client.HTTPConnection("127.0.0.1", self.ports[name] + 1, timeout=2)
        try:
            link.request("GET", "/readyz")
            return link.getresponse().status == 200
        finally:
            link.close()

    def await_nodes(self):
        for name in self.ports:
            if name in self.running:
                need(f"ready {name}", lambda: self.ready(name))

    def start_store(self, name="store", port=STORE):
        (self.dir / name).mkdir()
        (self.dir / "identities.json").write_text(json.dumps({"identities": [
            {"name": tenant, "actions": ["Admin"] if role == "write" else ["Read", "List"],
             "credentials": [{"accessKey": key, "secretKey": SECRET}]} for tenant, (key, role, _) in self.tenants.items()]}))
        parts = list(enumerate(["s3", "master", "volume", "filer"]))
        ports = [f"-{part}.port{kind}={port + 2 * n + m}" for n, part in parts for m, kind in enumerate(["", ".grpc"])]
        self.sockets += [Path(f"/tmp/seaweedfs-{part}-grpc-{port + 2 * n + 1}.sock") for n, part in parts]  # SeaweedFS fixes these.
        self.spawn(name, TOOLS / "weed", "server", f"-dir={name}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
                   "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=64", "-s3",
                   "-volume.minFreeSpace=0", f"-filer.localSocket={name}-filer.sock", f"-s3.localSocket={name}-s3.sock",
                   "-s3.port.iceberg=0", "-s3.config=identities.json", f"-s3.domainName={DOMAIN}", *ports,
                   "-s3.cert.file=cluster/listener/certificate.pem", "-s3.key.file=cluster/listener/key.pem")

    def await_store(self, port=STORE, bucket="lake"):
        store = self.s3(port)
        need("store", store.list_buckets)
        store.create_bucket(Bucket=bucket)
        need("write to the store", lambda: store.put_object(Bucket=bucket, Key="probe", Body=b"x" * 5000))
        store.delete_object(Bucket=bucket, Key="probe")

    def start_proxy(self, *flags, name="proxy"):
        """Edits only site.cfg: addresses and the paths of files."""
        listener = self.dir / "cluster/listener"
        (self.dir / "s3.pem").write_text((listener / "certificate.pem").read_text() + (listener / "key.pem").read_text())
        shutil.copy(self.dir / "cluster/authority/limited-keys.txt", self.dir)
        text = (self.site_files / "site.cfg").read_text()
        text = re.sub(r"/etc/haproxy/\S*ca.pem", "cluster/tenant/ca.pem", text).replace("/etc/haproxy/", "")
        text = text.replace("bind :443", f"bind 127.0.0.1:{PROXY}").replace("10.0.2.1:443", f"127.0.0.1:{RECORDER} no-ssl")
        servers = "".join(f"    server {each} 127.0.0.1:{port + 2} port {port + 1}\n" for each, port in self.listeners.items())
        (self.dir / "site.cfg").write_text(re.sub(r"( +server listener-.*\n)+", servers, text))
        self.spawn(name, self.haproxy, "-db", "-f", self.proxy_files / "haproxy.cfg", "-f", "site.cfg", *flags)

    def start(self, complete=True):
        """Ends with the bucket 'lake' in both the store and the cluster."""
        self.init()
        self.start_store()
        for name in self.voters:
            self.start_node(name, "--create")
        for name in self.listeners:
            self.start_node(name)
        self.spawn("recorder", TOOLS / "python", "-B", ROOT / "testing/acceptance/src/test/resources/programs/recorder.py",
                   RECORDER, *[port + 1 for port in self.voters.values()])
        self.cli("mb", "lake", "--timeout", 90)
        if complete:
            self.mark()
        self.await_nodes()
        self.await_store()
        need("recorder", self.s3(RECORDER, "http").list_buckets)
        self.start_proxy()
        need("proxy", self.s3(PROXY).list_buckets)

    def mark(self, complete=True, bucket="lake"):
        """The command would prove the store first, and SeaweedFS keeps an index of its own."""
        if complete:
            admin = {"QUARRY_META_CREDENTIALS": f"{self.dir}/{self.folder}/admin"}
            subprocess.run([ROOT / "testing/cases/proxy/mark-for-stand-in", bucket], env=self.env | admin, check=True)
        else:
            self.api("update-bucket", bucket=bucket, complete=False)

    def inventory(self, name, fields):
        """Writes an S3 Inventory of the store's bucket, and returns its manifest."""
        began = int(time.time() * 1000)
        lines = []
        for page in self.s3(STORE).get_paginator("list_objects_v2").paginate(Bucket="lake"):
            for each in page.get("Contents", []):
                row = {"Bucket": "lake", "Key": quote(each["Key"]), "Size": each["Size"], "ETag": each["ETag"].strip('"'),
                       "LastModifiedDate": f"{each['LastModified']:%Y-%m-%dT%H:%M:%S}.000Z", "StorageClass": "STANDARD"}
                lines.append(",".join(f'"{row[field]}"' for field in fields) + "\n")
        (self.dir / name).mkdir()
        data = gzip.compress("".join(lines).encode())
        (self.dir / name / "rows.csv.gz").write_bytes(data)
        (self.dir / name / "manifest.json").write_text(json.dumps({
            "sourceBucket": "lake", "creationTimestamp": str(began), "fileFormat": "CSV", "fileSchema": ", ".join(fields),
            "files": [{"key": "rows.csv.gz", "size": len(data), "MD5checksum": hashlib.md5(data).hexdigest()}]}))
        return f"{name}/manifest.json"

    def switch_to_listeners(self, fields=("Bucket", "Key", "Size", "LastModifiedDate", "ETag", "StorageClass"), later=()):
        """Imports an inventory, and marks the bucket unless `compare` objects to a second one."""
        self.cli("migration", "begin", "lake")
        say(self.cli("import", self.inventory("first", fields), "--default-class=STANDARD").stdout.splitlines()[-1])
        done = self.cli("compare", self.inventory("second", later or fields), "--default-class=STANDARD", check=False)
        say("compare exited with", done.returncode, [line for line in done.stdout.splitlines() if "WARN" not in line])
        if not done.returncode:
            self.mark()

    def s3(self, port, scheme="https", attempts=1, key=KEY):
        return boto3.client(
            "s3", endpoint_url=f"{scheme}://127.0.0.1:{port}", region_name="us-east-1", verify=self.ca,
            aws_access_key_id=key, aws_secret_access_key=SECRET,
            config=Config(retries={"total_max_attempts": attempts, "mode": "standard"}, signature_version="s3v4",
                          request_checksum_calculation="when_required", response_checksum_validation="when_required"))

    def api(self, operation, node="voter-1", **body):
        folder = self.dir / self.folder / "admin"
        token = (folder / "keys.env").read_text().splitlines()[0].split("=", 1)[1]
        link = http.client.HTTPSConnection("127.0.0.1", self.ports[node] + 1, timeout=20,
                                           context=ssl.create_default_context(cafile=folder / "ca.pem"))
        try:
            link.request("POST", f"/v1/{operation}", json.dumps(body),
                         {"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
            reply = link.getresponse()
            text = reply.read()
        finally:
            link.close()
        if reply.status != 200:
            raise SetUpFailed(f"{operation} gave {reply.status}: {text[:300]}")
        return json.loads(text)

    def settings(self, port=PROXY, connector=False):
        """S3A's settings, and with `connector` the three of docs/guides/hadoop.md."""
        plain = {"fs.s3a.endpoint": f"https://127.0.0.1:{port}", "fs.s3a.endpoint.region": "us-east-1",
                 "fs.s3a.path.style.access": "true", "fs.s3a.buffer.dir": f"{self.dir}/buffers",
                 "fs.s3a.aws.credentials.provider": "org.apache.hadoop.fs.s3a.SimpleAWSCredentialsProvider",
                 "fs.s3a.access.key": KEY, "fs.s3a.secret.key": SECRET}
        return plain | ({"fs.s3a.impl": "quarry.meta.hadoop.QuarryFileSystem", "fs.s3a.quarry.seeds": self.seeds,
                         "fs.s3a.quarry.credentials": f"{self.dir}/cluster/tenant"} if connector else {})

    def java(self, spark="4.0", heap="768m"):
        """A command line for Java with a release of Spark, its Hadoop, and the connector."""
        if not list(ROOT.glob("hadoop/target/dist/*.jar")):
            raise SetUpFailed("the connector is not built: run mvn -Dquick -pl hadoop -am package")
        trusted = self.dir / "trusted.jks"
        if not trusted.exists():
            subprocess.run([Path(os.environ["JAVA_HOME"]) / "bin/keytool", "-importcert", "-noprompt", "-file", self.ca,
                            "-keystore", trusted, "-storetype", "JKS", "-storepass", "public"], check=True, capture_output=True)
        opens = "java.lang java.lang.invoke java.net java.nio java.util sun.nio.ch sun.util.calendar".split()
        return [os.environ.get("SPARK_JAVA", "/usr/bin/java"), f"-Xmx{heap}", "-XX:TieredStopAtLevel=1",
                "-XX:ReservedCodeCacheSize=256m", "-Dfile.encoding=UTF-8", f"-Djava.io.tmpdir={self.dir}",
                *[f"--add-opens=java.base/{each}=ALL-UNNAMED" for each in opens], f"-Djavax.net.ssl.trustStore={trusted}",
                f"-Dlog4j2.configurationFile={ROOT}/testing/spark/log4j2.properties",
                "-cp", (ROOT / "target/spark" / spark).read_text().strip() + f":{ROOT}/hadoop/target/dist/*"]

    def close(self):
        for process in self.running.values():
            process.kill()
        for process in self.running.values():
            process.wait()
        for each in self.sockets:
            each.unlink(missing_ok=True)
        if not os.environ.get("CASE_KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)


class Job:
    """One JVM that runs Job.java, which makes calls on Hadoop's FileSystem as it is told."""

    def __init__(self, site, name="job", flags=(), **java):
        self.answers = queue.Queue()
        with open(site.dir / f"{name}.log", "a") as log:
            self.process = site.running[name] = subprocess.Popen(
                [*site.java(**java), *flags, HERE / "Job.java"], cwd=site.dir, text=True, stdin=subprocess.PIPE,
                env=site.env | {"SPARK_LOCAL_IP": "127.0.0.1", "SPARK_LOCAL_HOSTNAME": "localhost"},
                stdout=subprocess.PIPE, stderr=log)
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.process.stdout:
            if line.startswith("answer "):
                self.answers.put([unquote_plus(word) for word in line.rstrip("\n").split(" ")[1:]])
        self.answers.put(["ended"])

    def ask(self, *words, seconds=120):
        """Returns ['ok', results...], ['error', class, message], ['ended'] or ['silent']."""
        self.process.stdin.write(" ".join(quote(str(word), safe="") for word in words) + "\n")
        self.process.stdin.flush()
        try:
            return self.answers.get(timeout=seconds)
        except queue.Empty:
            return ["silent"]

    def must(self, *words, **options):
        answer = self.ask(*words, **options)
        if answer[0] != "ok":
            raise SetUpFailed(f"{words[:3]} gave {answer}")
        return answer[1:]

    def open(self, name, settings, bucket="lake"):
        self.must("open", name, f"s3a://{bucket}/", *[f"{key}={value}" for key, value in settings.items()])


def run(case, **shape):
    """Runs case(site), which returns whether the promise held and a last line."""
    site = Site(**shape)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        held, words = case(site)
        code, last = (0, f"HOLDS: {words}") if held else (1, f"BUG: {words}")
    except Exception as error:
        traceback.print_exc()
        code, last = 2, f"SET-UP FAILED: {error}"
    finally:
        site.close()
    print(last, flush=True)
    sys.exit(code)
