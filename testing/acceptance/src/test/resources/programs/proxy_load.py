"""Many TLS connections for ProxyTest, on one thread. The first argument names a function.

It uses bare sockets, since it must be faster than one thread of the proxy.
"""

import collections
import re
import resource
import select
import socket
import ssl
import sys
import time

from proxy_jobs import BUCKET, DOMAIN, PORT, PROXY, client

TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS.check_hostname = False
TLS.verify_mode = ssl.CERT_NONE
OBJECT = {"Bucket": BUCKET, "Key": "whole"}
URL = client(signature_version="s3v4").generate_presigned_url("head_object", OBJECT)
REQUEST = f"HEAD {URL.removeprefix(PROXY)} HTTP/1.1\r\nHost: {DOMAIN}:{PORT}\r\n\r\n".encode()

poller = select.epoll()
callers = {}
# Every connection stays open until the program ends.
connections = []
outcomes = collections.Counter()


def retrying(action):
    while True:
        try:
            return action()
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            yield


def call(plain, wants_more, seconds):
    """Reads once, and then for as long as it is wanted. Yields whenever the socket would block."""
    try:
        connection = TLS.wrap_socket(plain, do_handshake_on_connect=False)
        connections.append(connection)
        yield from retrying(connection.do_handshake)
        while True:
            began = time.monotonic()
            connection.send(REQUEST)
            yield
            reply = yield from retrying(lambda: connection.recv(4096))
            seconds.append(time.monotonic() - began)
            side = "a listener" if b"x-amz-id-2: listener" in reply else "elsewhere"
            outcomes[f"{reply[9:12].decode()} from {side}"] += 1
            if not reply or not wants_more():
                return
    except OSError as error:
        outcomes[type(error).__name__] += 1


def connect(count, wants_more=lambda: False):
    """Returns a list that collects the times of these connections' reads."""
    seconds = []
    for _ in range(count):
        plain = socket.socket()
        plain.setblocking(False)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        plain.connect_ex(("127.0.0.1", int(PORT)))
        callers[plain.fileno()] = call(plain, wants_more, seconds)
        poller.register(plain, select.EPOLLIN | select.EPOLLOUT | select.EPOLLET)
    return seconds


def run(until=lambda: not callers):
    while not until():
        for descriptor, _ in poller.poll(0.1, 64):
            if next(callers[descriptor], "done"):
                del callers[descriptor]
                poller.unregister(descriptor)


def lasting(seconds):
    end = time.monotonic() + seconds
    return lambda: time.monotonic() < end


def counter(backend, name):
    with socket.socket(socket.AF_UNIX) as stats:
        stats.connect("stats.sock")
        stats.sendall(f"show stat {backend} 2 -1 typed\n".encode())
        return int(re.search(rf"\.{name}\..*:(\d+)", stats.makefile().read())[1])


def connections_to_listeners():
    return counter("listeners", "connect") + counter("listeners_http2", "connect")


def burst():
    established = connect(1, lambda: len(established) < 200 or len(callers) > 1)
    run(until=lambda: len(established) >= 100)
    connect(5000)
    run()
    print(f"the established reader's slowest read took {max(established):.2f} s", file=sys.stderr)


def idle():
    for _ in range(55):
        connect(100)
        run()
    opened, reads = connections_to_listeners(), outcomes.total()
    connect(16, lasting(2))
    run()
    opened, reads = connections_to_listeners() - opened, outcomes.total() - reads
    print(f"{reads} reads opened {opened} connections to listeners", file=sys.stderr)
    assert opened < 100


def busy():
    connect(1024, lasting(6))
    run()
    assert counter("listeners_http2", "stot") > outcomes.total() / 2


def stalled():
    """A job asks for a page of a megabyte, and does not read it."""
    page = {"Bucket": BUCKET, "Prefix": "long/", "Delimiter": "/"}
    url = client(signature_version="s3v4").generate_presigned_url("list_objects_v2", page)
    connect(1, lasting(1))
    run()
    plain = socket.socket()
    # With loopback's large packets, the kernel's buffers would hold the whole page.
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    plain.connect(("127.0.0.1", int(PORT)))
    with TLS.wrap_socket(plain) as job:
        job.sendall(f"GET {url.removeprefix(PROXY)} HTTP/1.1\r\nHost: {DOMAIN}:{PORT}\r\n\r\n".encode())
        assert int(re.search(rb"content-length: (\d+)", job.recv(500))[1]) > 1_000_000
        others = connect(8, lasting(2))
        run()
    assert max(others) < 3, f"another job's read took {max(others):.1f} s"


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (8000, 8000))
    try:
        globals()[sys.argv[1]]()
    finally:
        print(dict(outcomes), file=sys.stderr)
    print(*sorted(outcomes), sep=", ")
