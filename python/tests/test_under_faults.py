"""A writer moves one object between the two ends of a bucket, so a read of two moments miscounts."""

import asyncio
import itertools
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import BotoCoreError
from cluster import LISTENERS, eventually
from s3fs import S3FileSystem

from quarry_meta import Client, Nodes, QuarryFileSystem, SnapshotLost, Unavailable

KEYS = ["a"] + [f"m/{number:05}" for number in range(20_000)]


@pytest.fixture(autouse=True)
def heal(cluster, proxy, table):
    yield
    cluster.heal()
    with Client(proxy, timeout=120) as client:  # The proxy notices a little later.
        client.stat(table[0], "a")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_every_listing_shows_one_moment_while_listeners_fail_in_turn(cluster, proxy, new_bucket, fault):
    bucket = new_bucket(KEYS)
    stop = threading.Event()
    done = [0, 0]

    def move():
        for source, target in itertools.cycle(["az", "za"]):
            cluster.call("rename", bucket=bucket, key=source, to=target)
            if stop.wait(0.01):
                return

    def read(reader, endpoint):
        with Client(endpoint) as client:
            while not stop.is_set():
                keys = [found.key for found in client.list(bucket).objects]
                assert keys in (KEYS, KEYS[1:] + ["z"])
                done[reader] += 1

    def await_listings():
        wanted = [count + 3 for count in done]
        eventually(lambda: any(task.done() for task in tasks) or all(map(int.__ge__, done, wanted)))

    nodes = Nodes([cluster.address(listener) for listener in LISTENERS], cluster.tenant)
    with ThreadPoolExecutor() as pool:
        tasks = [pool.submit(move), pool.submit(read, 0, proxy), pool.submit(read, 1, nodes)]
        try:
            for listener in LISTENERS:
                await_listings()
                getattr(cluster, fault)(listener)
                await_listings()
                cluster.heal()
        finally:
            stop.set()
        for task in tasks:
            task.result()


def test_reads_outlast_the_leader_and_need_no_store(cluster, fs, proxy, table):
    bucket, keys = table
    cluster.pause("store")
    assert fs.du(bucket) == sum(range(len(keys)))
    with Client(proxy, timeout=120) as client:
        cluster.kill(re.search(r"Leader\s+(voter-\d)", cluster.run("status"))[1])
        assert [found.key for found in client.list(bucket).objects] == keys


def test_with_no_listener_the_store_answers_until_they_return(cluster, fs, proxy, new_bucket, s3_calls):
    bucket = new_bucket(["a", "b/c", "b/d"])

    def uses_s3():
        s3_calls.clear()
        fs.invalidate_cache()
        assert (fs.du(bucket), fs.glob(f"{bucket}/*/?")) == (3, [f"{bucket}/b/c", f"{bucket}/b/d"])
        return bool(s3_calls)

    assert not uses_s3()
    with Client(proxy) as client, client.snapshot(bucket) as snapshot:
        for listener in LISTENERS:
            cluster.kill(listener)
        assert uses_s3()
        with Client(proxy, timeout=1) as impatient, pytest.raises(Unavailable):
            impatient.stat(bucket, "a")
        cluster.heal()
        eventually(lambda: not uses_s3())
        with pytest.raises(SnapshotLost):
            snapshot.list()


@pytest.mark.parametrize("fault", ["cleared mark", "no listener"])
def test_a_glob_of_stock_s3fs_fails_if_a_later_page_does(cluster, new_bucket, fault):
    bucket = new_bucket(KEYS[:1500])
    stock = S3FileSystem(**cluster.options(config_kwargs={"retries": {"total_max_attempts": 1}}))
    stock.retries = 1

    def before_a_page(params, **_):
        if "ContinuationToken" in params and fault == "cleared mark":
            cluster.call("update-bucket", bucket=bucket, complete=False)
        elif "ContinuationToken" in params:
            log = cluster.folder / "proxy.log"
            logged = len(log.read_text())
            for listener in LISTENERS:
                cluster.kill(listener)
            eventually(lambda: re.search("backend '?listeners'? has no server", log.read_text()[logged:]))

    stock.s3.meta.events.register("provide-client-params.s3.ListObjectsV2", before_a_page)
    with pytest.raises(BotoCoreError):
        stock.glob(f"{bucket}/*/*")


def test_the_package_gets_the_reply_of_a_failed_page(cluster, new_bucket, monkeypatch):
    bucket = new_bucket(KEYS[:1500])
    fs = QuarryFileSystem(**cluster.options(config_kwargs={"retries": {"total_max_attempts": 1}}))
    monkeypatch.setattr(fs, "_read", lambda bucket, read: asyncio.sleep(0))

    def before_a_page(params, **_):
        if "ContinuationToken" in params:
            cluster.call("update-bucket", bucket=bucket, complete=False)

    fs.s3.meta.events.register("provide-client-params.s3.ListObjectsV2", before_a_page)
    with pytest.raises(OSError, match="began on a listener"):
        fs.glob(f"{bucket}/*/*")
