"""The Python side of ProxiedAnswersTest. The first argument names a function, and the rest are its own."""

import itertools
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

from proxy_jobs import BUCKET, DOMAIN, PROXY, answerer, await_answerers, client, headers

ONCE = {"retries": {"total_max_attempts": 1}, "s3": {"addressing_style": "path"},
        "request_checksum_calculation": "when_required"}
PROXIED = client(PROXY, **ONCE)
DIRECT = client(f"https://{DOMAIN}:{os.environ['STORE_PORT']}", **ONCE)
WRITERS = {"imported": DIRECT, "recorded": PROXIED}
KINDS = {
    "plain": {},
    "described": {"Body": b"x" * (6 << 20), "ContentType": "text/csv", "CacheControl": "no-store",
                  "ContentDisposition": "inline", "ContentEncoding": "gzip", "Metadata": {"schema": "7"}},
    "encrypted": {"ServerSideEncryption": "AES256"},
    "cold": {"StorageClass": "STANDARD_IA"},
    "tagged": {"Tagging": "a=b"},
    "too-full-to-declare": {"Metadata": {"m": "v" * 2040}},
}
OF_THE_REPLY = ("date", "server", "vary", "x-amz-request-id", "x-amz-id-2", "x-quarry-", "seaweed",
                "x-seaweed")


def fill():
    """Writes each kind of object, and prints an inventory of those that nobody recorded."""
    print("key,size,etag")
    for side, origin, kind in itertools.product(("proxied", "direct"), WRITERS, KINDS):
        fields = {"Key": f"{side}-{origin}-{kind}", "Body": b"x" * 5000} | KINDS[kind]
        reply = WRITERS[origin].put_object(Bucket=BUCKET, **fields)
        if origin == "imported":
            print(fields["Key"], len(fields["Body"]), reply["ETag"], sep=",")


def head(s3, key):
    """Returns who answered, and the headers that describe the object."""
    sent = headers(s3.head_object(Bucket=BUCKET, Key=key))
    described = {name: value for name, value in sent.items() if not name.startswith(OF_THE_REPLY)}
    return answerer(sent).split("-")[0], described


def await_listeners(key):
    await_answerers({"listener-1", "listener-2"}, lambda: PROXIED.head_object(Bucket=BUCKET, Key=key))


def compare_heads():
    for origin in WRITERS:
        await_listeners("proxied-recorded-encrypted")
        sides = set()
        for key in (f"proxied-{origin}-{kind}" for kind in KINDS):
            (side, given), (_, right) = head(PROXIED, key), head(DIRECT, key)
            assert given == right, (key, given, right)
            sides.add(side)
        print(origin + ":", *sorted(sides))


def compare_moved():
    names = [f"{origin}-{kind}-moved" for origin in WRITERS for kind in KINDS]
    for name in names:
        given, right = (head(DIRECT, side + name)[1] for side in ("proxied-", "direct-"))
        del given["last-modified"], right["last-modified"]
        assert given == right, (name, given, right)
    print(len(names), "pairs")


def read_while_killing(*listeners):
    """Every listener dies amid HEADs that have no retries of their own."""
    key = "proxied-recorded-plain-moved"

    def read(number):
        for pid in listeners if number == 100 else ():
            os.kill(int(pid), signal.SIGKILL)
        return head(PROXIED, key)[0]

    await_listeners(key)
    with ThreadPoolExecutor(8) as pool:
        print(*sorted(set(pool.map(read, range(300)))))


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
