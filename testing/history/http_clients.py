"""JSON, S3 and proxy clients. They record their calls in the same form as Clients.java."""

import hashlib
import json
import random
import time
import uuid
from http.client import HTTPException, HTTPSConnection
from xml.etree import ElementTree

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

QUOTA = 5
PATIENCE_SECONDS = 30


class Client:
    """Turns to another node when one fails, as a load balancer would."""

    def __init__(self, cluster, record, via, hosts, level):
        self.cluster, self.record, self.via, self.hosts, self.level = cluster, record, via, list(hosts), level
        self.connections = {}
        self.in_doubt = 0  # Attempts of the last call.
        self.name = uuid.uuid4().hex[:8]

    def send(self, port, method, path, body, headers_for, repeatable):
        """Returns the status, the headers and the body. A write in doubt has the status 504."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        self.in_doubt = 0
        while time.monotonic() < deadline and (repeatable or not self.in_doubt):
            host = random.choice([host for host in self.hosts if host not in self.cluster.withdrawn])
            # A kept connection may have been closed, which would leave the write in doubt.
            connection = (
                repeatable
                and self.connections.pop(host, None)
                or HTTPSConnection(host, port, timeout=1, context=self.cluster.tls)
            )
            sent = False
            try:
                if connection.sock is None:
                    connection.connect()
                connection.sock.settimeout(2 if repeatable else 10)
                sent = True
                connection.request(method, path, body, headers_for(host))
                reply = connection.getresponse()
                content = reply.read()
                self.connections[host] = connection
                if reply.status not in (502, 503, 504):
                    return reply.status, reply.headers, content
                self.in_doubt += reply.status != 503
                self.last_error = f"{host}: {reply.status} {content}"
            except (OSError, HTTPException) as error:
                self.last_error = f"{host}: {error!r}"
                connection.close()
                self.in_doubt += sent
            time.sleep(0.02)
        return 504 if self.in_doubt else 503, {}, b""

    def finish(self, op, start, status, error, **fields):
        outcome = {503: "UnavailableException", 504: "OutcomeUnknownException"}.get(status, error or "ok")
        if status in (503, 504):
            fields["message"] = self.last_error
        self.record(op=op, via=self.via, start=start, end=time.monotonic_ns(), outcome=outcome, **fields)


class S3Client(Client):
    def request(self, method, path, body=b""):
        keys = Credentials(self.cluster.keys["AWS_ACCESS_KEY_ID"], self.cluster.keys["AWS_SECRET_ACCESS_KEY"])
        invocation = {"amz-sdk-invocation-id": str(uuid.uuid4())}

        def sign(host):
            request = AWSRequest(method, f"https://{host}:7102{path}", invocation, body)
            S3SigV4Auth(keys, "s3", "us-east-1").add_auth(request)
            return dict(request.headers)

        return self.send(7102, method, path, body, sign, self.level == 3 or method != "PUT")

    def write(self):
        key, body, start = (
            f"lake/s3/{self.name}/{random.randrange(8)}",
            random.randbytes(16),
            time.monotonic_ns(),
        )
        status, headers, _ = self.request("PUT", "/" + key, body)
        self.finish(
            "put",
            start,
            status,
            status != 200 and str(status),
            index=index_of(headers),
            effects={key: f"{hashlib.md5(body).hexdigest()}:16"},
            spare=self.in_doubt - (status == 504),  # Attempts that may have been applied, beyond one.
        )
        if status == 504:
            self.name = uuid.uuid4().hex[:8]

    def read(self):
        prefix, start = f"java/{random.randrange(1000, 3000)}/", time.monotonic_ns()
        status, headers, content = self.request(
            "GET", "/lake?list-type=2&prefix=" + prefix.replace("/", "%2F")
        )
        page = ElementTree.fromstring(content if status == 200 else "<none/>")
        got = [
            [
                "lake/" + row.findtext("{*}Key"),
                row.findtext("{*}ETag").strip('"') + ":" + row.findtext("{*}Size"),
            ]
            for row in page.findall("{*}Contents")
        ]
        self.finish(
            "list",
            start,
            status,
            status != 200 and str(status),
            index=index_of(headers),
            prefix="lake/" + prefix,
            got=got,
            more=page.findtext("{*}IsTruncated") == "true",
        )

        key, start = random.choice([row[0] for row in got[:2]] + [f"lake/{prefix}7"]), time.monotonic_ns()
        status, headers, _ = self.request("HEAD", "/" + key)
        got = [[key, headers["ETag"].strip('"') + ":" + headers["Content-Length"]]] if status == 200 else []
        self.finish(
            "stat",
            start,
            status,
            status not in (200, 404) and str(status),
            index=index_of(headers),
            key=key,
            got=got,
        )


def index_of(headers):
    return int(headers.get("x-quarry-index", 0))


class JsonClient(Client):
    """The only writer of two buckets, so it can predict each outcome, refusals included."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.buckets = []
        self.token, self.token_due = "", 0

    def birth_token(self, headers):
        """Renews it each minute. Nodes of 0.5.0 give none, and need none."""
        if time.monotonic() >= self.token_due:
            status, _, content = self.send(7101, "POST", "/v1/birth-token", b"{}", lambda _: headers, True)
            if status == 200:
                self.token, self.token_due = json.loads(content)["birthToken"], time.monotonic() + 60
        return self.token

    def call(self, op, body, **fields):
        headers = self.cluster.bearer | {"Content-Type": "application/json"}
        if self.level == 3:
            headers["Idempotency-Key"] = f"{self.birth_token(headers)}:{uuid.uuid4()}"
        start = time.monotonic_ns()
        status, _, content = self.send(
            7101,
            "POST",
            "/v1/" + op,
            json.dumps(body).encode(),
            lambda _: headers,
            self.level == 3 or op == "list",
        )
        reply = json.loads(content or "{}")
        if status == 200 and op == "list":
            fields["got"] = [
                [f"{body['bucket']}/{o['key']}", f"{o['etag']}:{o['size']}"] for o in reply["objects"]
            ]
        elif status == 200 and "prefix" in fields:
            fields["totals"] = [int(reply["objects"]), int(reply["bytes"])]
        self.finish(op, start, status, reply.get("error"), index=reply.get("index", 0), sent=body, **fields)
        if status in (503, 504):
            raise ConnectionError
        return reply

    def step(self):
        try:
            if not self.buckets:
                self.values, self.versions = {}, {}
                self.buckets = [f"json-{uuid.uuid4().hex[:8]}" for _ in range(2)]
                for bucket in self.buckets:
                    self.call(
                        "create-bucket",
                        {"bucket": bucket} | ({"quotaObjects": QUOTA} if self.level == 3 else {}),
                    )
            self.write()
            self.read()
        except ConnectionError:
            self.buckets = []

    def read(self):
        bucket = random.choice(self.buckets)
        op = random.choice(["list", "glob", "summarize", "stat-bucket"]) if self.level == 3 else "list"
        if op == "glob":
            self.call("list", {"bucket": bucket, "glob": "?{3,x}"}, prefix=bucket + "/", suffix="3")
        else:
            self.call(op, {"bucket": bucket}, prefix=bucket + "/")

    def write(self):
        here, there = random.sample(self.buckets, 2)
        key, other = (f"k{n}" for n in random.sample(range(8), 2))
        source, near, far = f"{here}/{key}", f"{here}/{other}", f"{there}/{other}"
        at = {"bucket": here, "key": key}
        record = {"etag": uuid.uuid4().hex[:8], "size": random.randrange(1, 1000)}
        old, new = self.values.get(source), "{etag}:{size}".format(**record)
        missing = [] if old else ["NoSuchKey"]
        op = random.choice(
            ["put", "delete", "rename"] + ["copy", "batch", "complete-upload"] * (self.level == 3)
        )
        if op == "put":
            self.change(
                op, at | record | {"ifAbsent": True}, {source: new}, ["PreconditionFailed"] if old else []
            )
        elif op == "delete":
            self.change(op, at, {source: None}, [])
        elif op == "rename":
            self.change(op, at | {"to": other}, {source: None, near: old}, missing)
        elif op == "copy":
            self.change(op, at | {"to": other, "toBucket": there}, {far: old}, missing)
        elif op == "batch":
            error = random.choice([0, 0, 1])
            ops = [
                {"op": "check", "key": key, "ifVersion": self.versions.get(source, 1) + error},
                {"op": "delete", "key": other},
                {"op": "put", "bucket": there, "key": other} | record,
            ]
            self.change(
                op,
                {"bucket": here, "ops": ops},
                {near: None, far: new},
                missing or ["PreconditionFailed"] * error,
            )
        else:
            upload = at | {"uploadId": self.call("begin-upload", at)["uploadId"]}
            self.call("put-part", upload | record | {"partNumber": 1})
            whole = {"etag": record["etag"], "parts": [{"partNumber": 1, "etag": record["etag"]}]}
            if not self.change(op, upload | whole, {source: new}, []):
                self.call("abort-upload", upload)

    def change(self, op, body, effects, refusals):
        after = {key: value for key, value in (self.values | effects).items() if value}
        if self.level == 3 and any(sum(key.startswith(b) for key in after) > QUOTA for b in self.buckets):
            refusals = refusals + ["QuotaExceeded"]
        if op != "complete-upload":
            body = body | {"objectModel": True}  # It moves objects only by a rename or a copy.
        reply = self.call(op, body, effects=effects, expected=refusals or ["ok"])
        if "error" not in reply:
            self.values = after
            self.versions |= {key: reply["version"] for key, value in effects.items() if value}
        return "error" not in reply
