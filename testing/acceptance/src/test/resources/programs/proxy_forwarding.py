"""The Python side of ForwardingTest. The first argument names a function, and the rest are its own."""

import http.client
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from socketserver import ThreadingUnixStreamServer
from threading import Thread
from urllib.parse import unquote

import boto3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.exceptions import ClientError

from proxy_jobs import BUCKET, DOMAIN, PORT, PROXY, REGION, answerer, headers

KEY = os.environ["AWS_ACCESS_KEY_ID"]
STORE = f"https://{DOMAIN}:{os.environ['STORE_PORT']}"
OF_THE_REPLY = ("date", "x-amz-request-id", "x-quarry-")


def client(endpoint=PROXY, key=KEY, style="path", **keys):
    config = Config(signature_version="s3v4", retries={"total_max_attempts": 1}, read_timeout=300,
                    max_pool_connections=100, s3={"addressing_style": style})
    return boto3.client("s3", endpoint_url=endpoint, region_name=REGION, config=config, aws_access_key_id=key,
                        aws_secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"], **keys)


TENANT, OTHER_TENANT = client(), client(key=KEY + "C")


def ask(call, **request):
    try:
        return call(Bucket=BUCKET, **request)
    except ClientError as error:
        return error.response


def status(reply):
    return reply["ResponseMetadata"]["HTTPStatusCode"]


def outcome(reply):
    return f"{status(reply)} {answerer(headers(reply)).split('-')[0]}"


def whole(s3=TENANT):
    """Listeners answer it, and so offer the proxy one pass."""
    return ask(s3.head_object, Key="top")


def imported():
    return ask(TENANT.head_object, Key="imported")


def forwarded(read):
    """Repeats a read until a listener has forwarded it."""
    while True:
        whole()
        reply = read()
        if "x-quarry-forwarded" in headers(reply):
            return reply


def described(reply):
    kept = {name: value for name, value in headers(reply).items() if not name.startswith(OF_THE_REPLY)}
    return status(reply), kept, reply.get("Contents")


def compare_forwarded():
    for name, key, call, request in (
        ("unknown headers", KEY, "head_object", {"Key": "imported"}),
        ("a checksum", KEY, "head_object", {"Key": "top", "ChecksumMode": "ENABLED"}),
        ("a failed condition", KEY, "head_object", {"Key": "top", "IfMatch": "other"}),
        ("an unknown key", "AKIAUNKNOWN", "head_object", {"Key": "a b+c/../é"}),
        ("a payer's listing", KEY, "list_objects_v2", {"RequestPayer": "requester"}),
    ):
        proxied, direct = (getattr(client(endpoint, key), call) for endpoint in (PROXY, STORE))
        given = described(forwarded(lambda: ask(proxied, **request)))
        right = described(ask(direct, **request))
        assert given == right, (given, right)
        print(f"{name}: {given[0]}")


def from_listener(call, **request):
    while outcome(reply := ask(call, **request)) != "200 listener":
        time.sleep(0.1)
    return reply


def later_pages():
    token = from_listener(TENANT.list_objects_v2, MaxKeys=1)["NextContinuationToken"]
    for s3, more in (
        (TENANT, {}),
        (TENANT, {"RequestPayer": "requester"}),
        (client(key="AKIAUNKNOWN"), {}),
        (client(key="ASIATEMPORARY", aws_session_token="token"), {}),
    ):
        forwarded(imported)
        print(outcome(ask(s3.list_objects_v2, ContinuationToken=token, **more)))


def signed_headers(method, url, **sent):
    request = AWSRequest(method, url, sent)
    S3SigV4Auth(boto3.Session().get_credentials(), "s3", REGION).add_auth(request)
    return dict(request.headers)


def later_pages_spelt_oddly():
    token = from_listener(TENANT.list_objects_v2, MaxKeys=1)["NextContinuationToken"]
    signed = signed_headers("GET", f"{PROXY}/{BUCKET}?list-type=2&continuation-token={token}")
    for query in (
        "list-type=%32&continuation-token=TOKEN",
        "list%2Dtype=2&continuation-token=TOKEN",
        "list-type=2&continuation-token=ENCODED",
        "list-type=2&%63ontinuation-token=TOKEN",
        "list-type=2&continuation%2dtoken=TOKEN",
        "list-type=2&continuation-toke%6E=TOKEN",
        "list-type=2&continuation-token=&%63ontinuation%2Dtoken=TOKEN",
        "list-type=2&continuation-token=!&continuation-token=TOKEN",
        "list-type=2&continuation-token=&continuation-token=TOKEN",
        "list-type=1&list-type=2&continuation-token=TOKEN",
        "list-type=2&prefix=%zz&continuation-token=TOKEN",
        "continuation-token=TOKEN",
        "versions&continuation-token=TOKEN",
    ):
        sent = query.replace("TOKEN", token).replace("ENCODED", "%" + token.encode().hex("%"))
        # Without the first header, only the token keeps the request from the store.
        sides = set()
        for more in ({"x-amz-security-token": "a"}, {}):
            proxy = http.client.HTTPSConnection(DOMAIN, int(PORT))
            proxy.request("GET", f"/{BUCKET}?{sent}", headers=signed | more)
            reply = proxy.getresponse()
            sides.add(reply.getheader("x-amz-id-2", "proxy").split("-")[0])
        print(f"{query}: {reply.status}", *sorted(sides))


def get_as_spelt(rest, **more):
    signed = signed_headers("GET", f"{PROXY}/{BUCKET}{unquote(rest)}")
    proxy = http.client.HTTPSConnection(DOMAIN, int(PORT))
    proxy.request("GET", f"/{BUCKET}{rest}", headers=signed | more)
    reply = proxy.getresponse()
    return f"{reply.status} {answerer(reply.headers) if 'x-amz-request-id' in reply.headers else 'proxy'}"


def escaped_names():
    for rest in ("/top?response%2Dcontent%2dtype=a", "/top?%78-id=GetObject", "?%76ersions="):
        print(f"{rest}: {get_as_spelt(rest)}")


def long_head():
    """The example store takes no such head. The refusal of a loop shows that the proxy has read it."""
    print(get_as_spelt("/top", **{"padding": "a" * 40_000, "x-quarry-forwarded": "1"}))


def sign_port_443():
    for method, options in (("HEAD", ["-I"]), ("GET", [])):
        url = f"{PROXY}/{BUCKET}/top"
        signed = signed_headers(method, url, Host=f"{DOMAIN}:443")
        options += [f"-H{name}: {value}" for name, value in signed.items()]
        print(method, curl(url, "-o", "out", *options))


def curl(url, *options):
    return subprocess.check_output(
        ["curl", "-sS", "--http2", "--path-as-is", "--cacert", os.environ["AWS_CA_BUNDLE"], "--resolve",
         f"{DOMAIN}:{PORT}:127.0.0.1", "-w", "%{http_version} %{http_code}", *options, url], text=True)


def compare_version_1():
    given = from_listener(TENANT.list_objects, Marker="a")
    assert given["Contents"] == ask(client(STORE).list_objects, Marker="a")["Contents"]
    print("listener", *{each["Owner"]["ID"] for each in given["Contents"]})


def over_http2():
    body = os.urandom(5 << 20)
    Path("sent").write_bytes(body)
    of_object = {"Key": "a b+c/../é"}
    for name, call, request, options in (
        ("PUT", "put_object", of_object, ["-T", "sent", "-o", "out"]),
        ("HEAD", "head_object", of_object, ["-I", "-o", "out"]),
        ("GET", "get_object", of_object, ["-o", "received"]),
        ("list", "list_objects_v2", {}, ["-o", "out"]),
    ):
        url = TENANT.generate_presigned_url(call, {"Bucket": BUCKET} | request)
        print(name, curl(url, *options))
    assert Path("received").read_bytes() == body


def beside_a_failed_read():
    """It repeats until all has happened within the 3 s for which the proxy remembers a failure."""
    http.client._MAXHEADERS = 2000
    too_long = {"Key": "entries", "ResponseContentDisposition": "a" * 6000}
    while True:
        failed = status(ask(OTHER_TENANT.head_object, **too_long))
        # A listener refuses this before it knows the caller, and names no route.
        odd = signed_headers("HEAD", PROXY) | {"Expect": "nothing"}
        proxy = http.client.HTTPSConnection(DOMAIN, int(PORT))
        proxy.request("HEAD", f"/{BUCKET}/top", headers=odd)
        proxy.getresponse()
        beside, retry = imported(), ask(OTHER_TENANT.head_object, **too_long)
        if failed != 200 and "x-quarry-forwarded" in headers(beside) and status(retry) == 200:
            return print(failed, "and then", outcome(retry))


def keep_reading():
    while True:
        whole()
        imported()


def own_reads():
    """Both tenants read what listeners can answer."""
    replies = [whole(s3) for s3 in (TENANT, OTHER_TENANT) * 20]
    replies += [ask(s3.list_objects_v2) for s3 in (TENANT, OTHER_TENANT)]
    return {outcome(reply) for reply in replies}


def beside_a_stopped_store(pid):
    forwarded(imported)
    with ThreadPoolExecutor(100) as pool:
        os.kill(int(pid), signal.SIGSTOP)
        try:
            waiting = [pool.submit(imported) for _ in range(100)]
            seen, end = set(), time.monotonic() + 6
            while time.monotonic() < end:
                seen |= own_reads()
        finally:
            os.kill(int(pid), signal.SIGCONT)
    statuses = {status(each.result()) for each in waiting}
    assert statuses <= {200, 503, 504}, statuses
    print(*seen)


def beside_a_dead_store(pid):
    forwarded(imported)
    os.kill(int(pid), signal.SIGKILL)
    while status(imported()) == 200:
        pass
    assert status(imported()) in (502, 503)
    print(*own_reads())


def without_forwarding():
    """Each listener may fail a read, which SDKs retry, as it finds that it cannot reach the store."""
    in_a_row = 0
    while in_a_row < 200:
        whole()
        reply = imported()
        assert "x-quarry-forwarded" not in headers(reply) and status(reply) in (200, 503), reply
        in_a_row = in_a_row + 1 if status(reply) == 200 else 0
    print(outcome(reply))


def follow_ranges(pid):
    """Unrouted reads take turns at the two listeners, so no key would stay at one."""
    hosted = client(style="virtual")

    def answerers(name):
        token = ask(TENANT.list_objects_v2, Prefix=name[:-1], MaxKeys=1)["NextContinuationToken"]
        replies = [ask(s3.head_object, Key=name) for s3 in (TENANT, TENANT, hosted, hosted)]
        replies += [ask(TENANT.list_objects_v2, MaxKeys=1, **where)
                    for where in ({"Prefix": name}, {"ContinuationToken": token}) * 2]
        assert [status(reply) for reply in replies] == [404] * 4 + [200] * 4
        return {answerer(headers(reply)) for reply in replies}

    names = [f"é {number:05}" for number in range(777, 60_000, 3000)]
    while True:
        seen = [answerers(name) for name in names]
        # A range may end between a name and its token.
        if sum(len(each) == 1 for each in seen) >= len(names) - 2 and len(set.union(*seen)) == 2:
            break
    print("each key at one of", *sorted(set.union(*seen)))
    os.kill(int(pid), signal.SIGKILL)
    time.sleep(0.1)
    print("then at", *set.union(*map(answerers, names)))


def load_the_longest_table():
    """A stand-in for the listeners gives a proxy that has only the script 4,096 longest starts."""
    table = "".join(f"{f'{number:04}'.ljust(256).encode().hex()} id-{number}\n" for number in range(4096))

    class Listener(BaseHTTPRequestHandler):
        def do_GET(self):
            head = f"HTTP/1.1 200 OK\r\netag: a\r\ncontent-length: {len(table)}\r\n\r\n"
            self.wfile.write((head + table).encode())

    listener = ThreadingUnixStreamServer(os.environ["PROXY_NAME"] + "-listeners.sock", Listener)
    Thread(target=listener.serve_forever, daemon=True).start()
    while True:
        with suppress(ConnectionError):
            proxy = http.client.HTTPConnection(DOMAIN, int(PORT))
            proxy.request("GET", "/?4000x")
            if owner := proxy.getresponse().read():
                return print(owner.decode())
        time.sleep(0.1)


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
