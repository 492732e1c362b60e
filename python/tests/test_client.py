import asyncio
import pickle
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
from cluster import KEY, LIMITED_KEY

from quarry_meta import (AsyncClient, Client, Nodes, NotServed, QuarryError, S3Endpoint, SnapshotLost,
                         Unavailable)


def keys_of(objects):
    return [found.key for found in objects]


def test_stats(client, table):
    bucket, keys = table
    found = client.stat(bucket, keys[7])
    assert (found.key, found.size, found.etag, found.content_type) == (keys[7], 7, f"{7:032x}", "text/plain")
    assert client.stat(bucket, "table") is None
    asked = [*keys[2500:0:-1], "missing", keys[0]]
    objects = client.stat_many(bucket, iter(asked))
    assert [found and found.key for found in objects] == [*asked[:-2], None, keys[0]]
    assert client.stat_many(bucket, []) == []


def test_listings(client, table):
    bucket, keys = table
    assert keys_of(client.list(bucket).objects) == keys
    assert keys_of(client.list(bucket, "table/day=1", start_after=keys[12345]).objects) == keys[12346:20000]
    assert client.list(bucket, "table/", delimiter="/").prefixes == [
        f"table/day={day:02}/" for day in range(30)]
    assert keys_of(client.glob(bucket, "table/*/hour={1,2}/*")) == [
        key for key in keys if "hour=1" in key or "hour=2" in key]
    assert [keys_of(page.objects) for page in client.pages(bucket, "table/day=2")] == [
        keys[start:start + 1000] for start in range(20000, 30000, 1000)]


def test_modified_since_is_exact_to_the_microsecond(cluster, client, new_bucket):
    bucket = new_bucket()
    cluster.put(bucket, [{"key": str(ms), "size": 0, "etag": "e", "modifiedMs": ms} for ms in (1000, 1001)])
    second = datetime(1970, 1, 1, 0, 0, 1, tzinfo=UTC)
    assert client.list(bucket, modified_since=second).objects[0].modified == second
    assert keys_of(client.list(bucket, modified_since=second + timedelta(microseconds=1)).objects) == ["1001"]


def test_totals_add_up_over_ranges_and_pages(client, new_bucket):
    keys = [f"d/{number % 7}/{number}" for number in range(70_000)] + ["d/1/"]
    totals = client.totals(new_bucket(keys), "d/")
    assert (totals.objects, totals.bytes, totals.folders, totals.markers, totals.marker_bytes) == (
        70_001, sum(range(70_001)), 7, 1, 70_000)


def test_a_snapshot_shows_no_later_write_and_ends_with_its_block(cluster, client, new_bucket):
    bucket = new_bucket(["a/1", "a/10", "b"])
    with client.snapshot(bucket, "a/") as snapshot:
        written = cluster.call("delete", bucket=bucket, key="a/1")["index"]
        assert client.stat(bucket, "a/1") is None
        assert client.index >= written > snapshot.index
        for _ in range(10):  # The proxy would spread these over both listeners.
            assert keys_of(snapshot.list().objects) == ["a/1", "a/10"]
        assert [keys_of(page.objects) for page in snapshot.pages("b")] == [["b"]]
        assert (snapshot.stat("a/1").size, snapshot.stat("a/"), snapshot.totals("").objects) == (0, None, 3)
    with pytest.raises(SnapshotLost):
        snapshot.list()


def test_a_pickled_client_continues_the_session(client, table):
    client.stat(table[0], "missing")
    with pickle.loads(pickle.dumps(client)) as copy:
        assert copy.session == client.session != ""
        copy.stat(table[0], "missing")
        assert copy.index >= client.index > 0


def test_the_session_is_sent(endpoint, table):
    with Client(endpoint, session="nonsense") as client, pytest.raises(QuarryError, match="session"):
        client.stat(table[0], "a")


def test_threads_share_a_client(client, table):
    bucket, keys = table
    with ThreadPoolExecutor(50) as pool:
        assert keys_of(pool.map(lambda key: client.stat(bucket, key), keys[:500])) == keys[:500]


def test_many_workers_share_one_key(proxy, table):
    bucket, keys = table

    async def listed():  # Together they ask for more than the proxy lets one key have in flight.
        async with AsyncClient(proxy, timeout=120) as client:
            return keys_of((await client.list(bucket, "table/day=0")).objects)

    async def main():
        return await asyncio.gather(*(listed() for _ in range(24)))

    assert asyncio.run(main()) == [keys[:10000]] * 24


def test_the_asynchronous_client_serves_one_loop_after_another(endpoint, table):
    bucket, keys = table
    client = AsyncClient(endpoint)

    async def read():
        async with client, client.snapshot(bucket) as snapshot:
            objects = await asyncio.gather(*(client.stat(bucket, key) for key in keys[:200]))
            assert keys_of(objects) == keys[:200]
            return [key async for page in snapshot.pages("table/day=0") for key in keys_of(page.objects)]

    assert asyncio.run(read()) == asyncio.run(read()) == keys[:10000]


@pytest.mark.parametrize("call, error", [
    (lambda client, bucket: client.stat(bucket, "x" * 1025), QuarryError),
    (lambda client, bucket: client.stat(bucket, "\ud800"), QuarryError),
    (lambda client, bucket: client.stat(bucket + "/a?b", "x"), QuarryError),
    (lambda client, bucket: client.glob(bucket, "[a"), QuarryError),
    (lambda client, bucket: client.list(bucket, glob="*", delimiter="/"), QuarryError),
    (lambda client, bucket: client.stat("of-another-tenant", "x"), NotServed),
    (lambda client, bucket: client.stat_many(bucket, "key"), TypeError),
    (lambda client, bucket: client.list(bucket, pattern="*"), TypeError),
    (lambda client, bucket: client.list(bucket, modified_since=datetime(2027, 1, 1)), ValueError),
])
def test_bad_input_is_refused_without_retries(client, table, call, error):
    with pytest.raises(error) as caught:
        call(client, table[0])
    assert not isinstance(caught.value, Unavailable)
    assert str(pickle.loads(pickle.dumps(caught.value))) == str(caught.value)


def test_an_s3_key_is_served_only_by_listeners_and_only_in_complete_buckets(cluster, proxy, new_bucket):
    complete, incomplete = new_bucket(["a"]), new_bucket(["a"], complete=False)
    for endpoint, bucket in [(proxy, incomplete), (S3Endpoint(cluster.store, **KEY), complete),
                             (S3Endpoint(cluster.proxy, ca_file=cluster.ca_file, **LIMITED_KEY), complete),
                             (S3Endpoint(cluster.proxy, **KEY), complete)]:  # It lacks the authority.
        with Client(endpoint) as client, pytest.raises(NotServed):
            client.stat(bucket, "a")
    with Client(Nodes(cluster.address("voter-1"), cluster.tenant)) as client:
        assert client.stat(incomplete, "a")


def test_the_refusal_of_a_misspelt_bucket_says_that_it_may_be_unknown(proxy):
    with Client(proxy) as client, pytest.raises(NotServed, match="the bucket is unknown"):
        client.stat("t-missing", "a")


def test_a_secret_is_not_shown(proxy):
    assert KEY["secret"] not in repr(proxy)
