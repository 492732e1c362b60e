"""The Python side of ProxiedCallsTest. The first argument names a function, and the rest are its own."""

import contextlib
import hashlib
import http.client
import json
import os
import signal
import sys
import time

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from proxy_jobs import BUCKET, DOMAIN, PORT, REGION, direct
from proxy_listings import SHARE, TENANT, leave_unread

KEY = os.environ["AWS_ACCESS_KEY_ID"]
LISTENER = "x-quarry-listener"


def call(operation, body, via=None, key=KEY, token=None, hosted=False, port=PORT, payload=None):
    """Returns the reply, with a node's JSON as its fields."""
    sent = json.dumps(body).encode()
    host, path = (f"{BUCKET}.{DOMAIN}", "/") if hosted else (DOMAIN, f"/{BUCKET}")
    path += f"?quarry-meta={operation}"
    headers = {"X-Amz-Content-SHA256": payload or hashlib.sha256(sent).hexdigest()}
    request = AWSRequest("POST", f"https://{host}:{port}{path}", headers | ({LISTENER: via} if via else {}))
    SigV4Auth(Credentials(key, os.environ["AWS_SECRET_ACCESS_KEY"], token), "s3", REGION).add_auth(request)
    connection = http.client.HTTPSConnection(host, int(port))
    connection.request("POST", path, sent, dict(request.headers))
    reply = connection.getresponse()
    assert reply.getheader("set-cookie") is None
    reply.fields = json.load(reply) if reply.getheader("x-quarry-calls") else None
    return reply


def outcome(reply):
    if reply.fields is None:
        return "no answer"
    return reply.fields.get("error", "answered")


def answers():
    for hosted in (False, True):
        found = call("stat", {"bucket": BUCKET, "key": "top"}, hosted=hosted).fields["object"]
        print(*found)
    # Their body is longer than the proxy's buffer.
    keys = ["top"] + [f"{number:01000}" for number in range(999)]
    print(call("stat-many", {"bucket": BUCKET, "keys": keys}).fields["objects"].count(None), "missing")
    page = call("list", {"bucket": BUCKET, "glob": "many/0?7"}).fields
    print(len(page["objects"]), "match")
    print(call("summarize", {"bucket": BUCKET, "prefix": "many/"}).fields["objects"], "in all")


def refusals():
    stat = {"bucket": BUCKET, "key": "top"}
    for name, how in (
        ("limited key", {"key": "AKIAQUARRYLIMITED001"}),
        ("unknown key", {"key": "AKIAUNKNOWN"}),
        ("temporary key", {"token": "token"}),
        ("unsigned body", {"payload": "UNSIGNED-PAYLOAD"}),
        ("at the store", {"port": os.environ["STORE_PORT"]}),
    ):
        reply = call("stat", stat, **how)
        print(f"{name}: {reply.status} {outcome(reply)}")


def pin_beyond_the_share():
    jobs = leave_unread(TENANT, SHARE)
    opened = call("open-pin", {"bucket": BUCKET})
    use_pin(f"{opened.fields['pin']},{opened.getheader(LISTENER)}")
    for job in jobs:
        job.close()


def open_pins():
    """Prints a pin of each listener, and then changes the bucket."""
    pins = {}
    while len(pins) < 2:
        reply = call("open-pin", {"bucket": BUCKET, "leaseMs": 600_000})
        pins[reply.getheader("x-amz-id-2")] = f"{reply.fields['pin']},{reply.getheader(LISTENER)}"
    direct().put_object(Bucket=BUCKET, Key=f"later/{time.time_ns()}", Body=b"x")
    print(*(pins[name] for name in sorted(pins)))


def until_answered(*request):
    """The proxy does not retry a call with a pin, if it meets a connection to a dead listener."""
    while True:
        with contextlib.suppress(ConnectionError):
            if (reply := call(*request)).fields is not None:
                return reply


def use_pin(text, operation="summarize"):
    pin, via = text.split(",")
    body = {"pin": pin} if operation == "close-pin" else {"pin": pin, "bucket": BUCKET, "prefix": "later/"}
    replies = [until_answered(operation, body, via) for _ in range(10)]
    print(*{reply.fields.get("objects", outcome(reply)) for reply in replies})


def stat_after_killing(pid):
    os.kill(int(pid), signal.SIGKILL)
    print(*{outcome(call("stat", {"bucket": BUCKET, "key": "top"})) for _ in range(10)})


def await_refusal_after_killing(pid):
    os.kill(int(pid), signal.SIGKILL)
    while True:
        with contextlib.suppress(ConnectionError):
            if (reply := call("stat", {"bucket": BUCKET, "key": "top"})).status == 503:
                return print(outcome(reply))


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
