"""Records each write to SeaweedFS in quarry-meta before it answers, as during a migration.

The arguments are its own port and the HTTP ports of nodes. Run it in the site's folder.
Tests with faults name several nodes. With one, every write must succeed at its first try.
"""

import functools
import http.client
import json
import os
import re
import ssl
import sys
import threading
import time
import uuid
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote
from xml.etree import ElementTree

import boto3
from botocore.exceptions import ClientError

PORT, *NODE_PORTS = map(int, sys.argv[1:])
STORE_PORT = int(os.environ["STORE_PORT"])
TOKEN = Path("cluster/tenant/keys.env").read_text().splitlines()[0].split("=", 1)[1]
TLS = ssl.create_default_context()
STORE = boto3.client(
    "s3", endpoint_url=f"https://127.0.0.1:{STORE_PORT}", region_name=os.environ["AWS_REGION"])

# Headers that have a place of their own in a record, or that describe the reply and not the object.
NO_ENTRY = re.compile(
    "content-(length|type)|etag|last-modified|x-amz-(meta-.*|storage-class|request-id|id-2)"
    "|accept-ranges|connection|date|server|vary|(x-)?seaweed.*")

# Held from the look at the store until the record is written, so that the newest state wins.
RECORDING = threading.Lock()


def call(port, method, path, body, headers, timeout=None):
    connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=timeout, context=TLS)
    with closing(connection):
        connection.request(method, path, body, headers)
        reply = connection.getresponse()
        return reply, reply.read()


def metadata_of(head):
    """The user metadata, with every other header and the word that they are whole, if all that fits."""
    plain = {name.lower(): value for name, value in head["Metadata"].items()}
    sent = head["ResponseMetadata"]["HTTPHeaders"]
    whole = plain | {":" + name: value for name, value in sent.items() if not NO_ENTRY.fullmatch(name)}
    whole[":headers"] = "whole"
    return whole if len("".join([*whole, *whole.values()]).encode()) <= 2048 else plain


def record(bucket, key):
    try:
        head = STORE.head_object(Bucket=bucket, Key=key)
        operation, fields = "put", {
            "size": head["ContentLength"],
            "etag": head.get("ETag", "").strip('"'),
            "contentType": head.get("ContentType", ""),
            "modifiedMs": int(head["LastModified"].timestamp() * 1000),
            "storageClass": head.get("StorageClass", "STANDARD"),
            "userMetadata": metadata_of(head)}
    except ClientError as error:
        if error.response["Error"]["Code"] != "404":
            raise
        operation, fields = "delete", {}
    write(operation, bucket, key, fields)


def write(operation, bucket, key, fields):
    """The idempotency key keeps a late try from undoing a newer write."""
    body = json.dumps({"bucket": bucket, "key": key, **fields})
    minute = time.monotonic() // 60
    post(operation, body, {"Idempotency-Key": f"{birth_token(minute)}:{uuid.uuid4()}"})


@functools.lru_cache(maxsize=1)
def birth_token(_minute):
    return json.loads(post("birth-token", "{}", {}))["birthToken"]


def post(operation, body, more_headers):
    """Tries each node in turn."""
    headers = {"Authorization": "Bearer " + TOKEN, "Content-Type": "application/json", **more_headers}
    if len(NODE_PORTS) == 1:
        reply, text = call(NODE_PORTS[0], "POST", "/v1/" + operation, body, headers)
        assert reply.status == 200, text
        return text
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        with suppress(OSError, http.client.HTTPException):
            reply, text = call(NODE_PORTS[0], "POST", "/v1/" + operation, body, headers, timeout=2)
            if reply.status not in (503, 504):
                assert reply.status == 200, text
                return text
        NODE_PORTS.append(NODE_PORTS.pop(0))
        time.sleep(0.1)
    raise TimeoutError("No node answered " + operation)


class Recorder(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def read_body(self):
        if "Transfer-Encoding" not in self.headers:
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))
        del self.headers["Transfer-Encoding"]
        body = b""
        while chunk := self.rfile.read(int(self.rfile.readline(), 16) + 2)[:-2]:
            body += chunk
        return body

    def forward(self):
        body = self.read_body()
        reply, content = call(STORE_PORT, self.command, self.path, body or None, dict(self.headers))
        if reply.status < 300 and self.command not in ("GET", "HEAD"):
            with RECORDING:
                self.record_write(body)
        self.send_response_only(reply.status)
        for name, value in reply.getheaders():
            if name.lower() not in ("transfer-encoding", "connection"):
                self.send_header(name, value)
        if reply.getheader("Content-Length") is None:
            self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

    def record_write(self, body):
        path, _, query = self.path.partition("?")
        bucket, _, key = unquote(path)[1:].partition("/")
        # SeaweedFS has real directories, so it may still answer for a marker that was deleted.
        if query.startswith("delete"):
            for deleted in ElementTree.fromstring(body).findall(".//{*}Key"):
                write("delete", bucket, deleted.text, {})
        elif key and self.command == "DELETE" and "uploadId" not in query:
            write("delete", bucket, key, {})
        elif key:
            record(bucket, key)


ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer(("127.0.0.1", PORT), Recorder).serve_forever()
